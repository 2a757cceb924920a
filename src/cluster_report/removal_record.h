#pragma once

#include <optional>
#include <string>

#include "cluster_report/cluster_report.h"

// Once two hosts are dead, an unresponsive one may hold the last replica of a group that no other
// node knows. A removal that every other host answers has seen all such groups, and gossips their
// ids. No further one arises until another node is declared dead. spec/survey.pml is the model.
namespace rpstore {

// Returns the encoded record of a removal of `nodes`, or nothing if `cluster`, which needs
// `computes_dead_nodes_digest`, is incomplete. Publish it only after every host has saved the
// removal.
std::optional<std::string> MakeRemovalRecord(const ClusterReport& cluster, const NodeSet& nodes);

// Returns no group if `entry` is malformed.
std::set<GroupId> ListRecordedGroups(const RemovalRecordEntry& entry);

// Returns whether `entry` is current and its groups are available or retired. One host may then be
// unresponsive, however many are dead.
bool DoesRecordExcuseOneHost(const ClusterReport& cluster, const RemovalRecordEntry& entry);

}  // namespace rpstore
