#pragma once

#include <optional>
#include <string>

#include "cluster_report/cluster_report.h"

// Once two hosts are dead, a silent one may hold the last replica of a group that no other node
// knows. A removal that every other host answers has seen all such groups, and gossips their ids.
// No further one arises until another node is declared dead. spec/survey.pml is the model.
namespace rpstore {

// Returns the encoded record of a removal of `nodes`, or nothing if `survey`, which needs
// `computes_dead_nodes_digest`, is incomplete. Publish it only after every host has saved the
// removal.
std::optional<std::string> MakeRemovalRecord(const Membership& membership,
                                             const ClusterReport& survey, const NodeSet& nodes);

// Returns ok if `survey` has every group that may store a withheld range, and no dead node can
// serve one. With a current record, one host may be silent however many are dead.
Status CheckSurveyAllowsConfirmation(const Membership& membership, const ClusterReport& survey);

}  // namespace rpstore
