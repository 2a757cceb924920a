#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/peer.h"
#include "runtime/runtime.h"

namespace rpstore {

// Tracks the other addresses that gossip has named for this node's id. Such an address is usually
// an earlier one of this node. It is a duplicate only while a node with this id answers there.
class DuplicateDetector {
 public:
  DuplicateDetector(const Runtime& runtime, Peer self)
      : runtime_(runtime), self_(std::move(self)) {}

  void AddCandidate(const std::string& address);
  // Records, and logs at intervals, that a running node with this id advertises `address`.
  void ConfirmDuplicate(const std::string& address);
  // Drops the addresses without recent evidence, and returns the others.
  std::vector<std::string> ListAddressesToProbe();
  std::vector<std::string> ListConfirmedAddresses() const;

 private:
  struct Candidate {
    TimePoint expiry_time;
    std::optional<TimePoint> log_time;  // Set once it is confirmed.
  };

  const Runtime& runtime_;
  const Peer self_;
  std::map<std::string, Candidate> candidates_;  // By address.
};

}  // namespace rpstore
