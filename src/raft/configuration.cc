#include "raft/configuration.h"

namespace rpstore::raft {
namespace {

const Peer* FindPeer(const std::vector<Peer>& peers, NodeId node) {
  for (const Peer& peer : peers) {
    if (peer.id == node) return &peer;
  }
  return nullptr;
}

}  // namespace

bool Configuration::IsVoter(NodeId node) const {
  return FindPeer(voters, node) != nullptr || FindPeer(outgoing_voters, node) != nullptr;
}

const Peer* Configuration::FindMember(NodeId node) const {
  for (const auto* peers : {&voters, &outgoing_voters, &learners}) {
    if (const Peer* peer = FindPeer(*peers, node)) return peer;
  }
  return nullptr;
}

std::vector<Peer> Configuration::GetMembers() const {
  std::vector<Peer> members = voters;
  for (const auto* peers : {&outgoing_voters, &learners}) {
    for (const Peer& peer : *peers) {
      if (FindPeer(members, peer.id) == nullptr) members.push_back(peer);
    }
  }
  return members;
}

}  // namespace rpstore::raft
