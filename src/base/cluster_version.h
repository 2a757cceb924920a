#pragma once

#include <atomic>
#include <cstdint>

namespace rpstore {

// The set of disk and wire formats that the nodes of a cluster may use. The numeric values are part
// of those formats.
enum class ClusterVersion : std::uint32_t {
  kRelease06 = 0,  // 0.6.0 sends no version.
  kRelease07 = 1,
  kRelease08 = 2,
};

constexpr ClusterVersion kPreviousClusterVersion = ClusterVersion::kRelease07;
constexpr ClusterVersion kLatestClusterVersion = ClusterVersion::kRelease08;

// The cluster version that `rpstore upgrade finalize` has published, as one node knows it. It only
// rises, and nodes learn of a rise at different times, so every node must accept the formats of
// kLatestClusterVersion whatever its own gate says. Thread-safe.
class VersionGate {
 public:
  explicit VersionGate(ClusterVersion version = kLatestClusterVersion) : version_(version) {}

  ClusterVersion version() const { return version_.load(std::memory_order_acquire); }
  // Returns whether the node may write and send the formats that `required` introduced.
  bool IsEnabled(ClusterVersion required) const { return version() >= required; }

  // Does nothing unless `version` is higher than the current one.
  void RaiseVersion(ClusterVersion version) {
    ClusterVersion current = version_.load();
    while (current < version && !version_.compare_exchange_weak(current, version)) {
    }
  }

 private:
  std::atomic<ClusterVersion> version_;
};

}  // namespace rpstore
