#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore {

// Decides when to suspect the nodes that this node's groups have found silent. It performs no I/O.
//
// One report starts a series of probes, which only a reply ends. So the suspicion comes on time
// even if the reporting group changes its leader meanwhile, and a node that is silent only in its
// groups, as with a hung disk, is not suspected.
class SilenceMonitor {
 public:
  struct Round {
    std::vector<NodeId> nodes_to_probe;
    std::vector<NodeId> nodes_to_suspect;
  };

  void RecordSilence(NodeId node, Duration silence, TimePoint now);
  void RecordReply(NodeId node);
  // Called every second. A node is suspected once it has been silent for `timeout`.
  Round StartRound(Duration timeout, TimePoint now);

 private:
  struct Silence {
    TimePoint start_time;
    TimePoint last_report_time;
    int probe_count = 0;
    bool is_suspected = false;
  };

  std::map<NodeId, Silence> silences_;
};

}  // namespace rpstore
