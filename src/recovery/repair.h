#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"
#include "recovery/plan/power_off_check.h"

namespace rpstore::admin {

struct RepairOptions {
  bool lists_only = false;
  // If set, only the changes with these ids are made. An interrupted caller gets no reply, so it
  // must know of each change beforehand.
  std::optional<std::set<std::string>> listed_change_ids;
  OperatorStatements statements;  // About the former nodes that it declares dead.
};

struct PlannedChange {
  std::string id;
  std::string description;
};

struct RepairOutcome {
  std::string error;                        // Empty on success.
  std::vector<std::string> changes;         // With `lists_only`, the planned ones.
  std::vector<PlannedChange> next_changes;  // Set if `listed_change_ids` lacks one of them.
  std::vector<std::string> departed_nodes;  // Declared dead by this command.
  ClusterReportPointer cluster;             // The last one, with its retained copies.
};

// Gives every key exactly one owner again, after a forced recovery has made a group forget a
// handoff. See docs/internals/recovery.md.
void RepairOwnership(const InvocationPointer& invocation, RepairOptions options,
                     Callback<const RepairOutcome&> done);

}  // namespace rpstore::admin
