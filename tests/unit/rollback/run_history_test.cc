#include "rollback/run_history.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "storage/wal/wal_reader.h"

namespace rpstore {
namespace {

// A disk that is started, written, copied and restored at random.
class ModelNode {
 public:
  explicit ModelNode(std::uint64_t seed) : random_(seed) {}

  // Returns the history with which the run begins. One start in five fails to save it.
  RunHistory Start() {
    RunHistory history(disk_.starts, {Incarnation{random_() | 1}, disk_.sequence});
    disk_.sequence += kRestartSequenceGap;
    run_.reset();
    if (random_() % 5 == 0) return history;
    disk_.starts = history.starts();
    run_ = history.GetCurrentRun();
    return history;
  }

  void Write() { disk_.sequence += 1 + random_() % 100; }
  void RunAtRandom() {
    for (std::uint64_t count = random_() % 6; count > 0; --count) {
      random_() % 2 == 0 ? Write() : void(Start());
    }
  }

  WalPosition WriteAndReport() {
    while (!run_) Start();
    Write();
    return {*run_, disk_.sequence};
  }

  void CopyDisk() { copy_ = disk_; }
  void RestoreCopy() { disk_ = copy_; }

 private:
  struct Disk {
    std::vector<WalPosition> starts;
    std::uint64_t sequence = 0;
  };

  std::mt19937_64 random_;
  Disk disk_;
  Disk copy_;
  std::optional<Incarnation> run_;
};

TEST(RunHistoryTest, NoReportContradictsACurrentDisk) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    ModelNode node(seed);
    std::vector<WalPosition> reports;
    for (std::size_t count = 0; count < 2 * RunHistory::kMaxRunCount; ++count) {
      reports.push_back(node.WriteAndReport());
      node.RunAtRandom();
      const RunHistory history = node.Start();
      ASSERT_LE(history.starts().size(), RunHistory::kMaxRunCount);
      for (const WalPosition report : reports) ASSERT_FALSE(history.IsContradictedBy(report));
    }
  }
}

TEST(RunHistoryTest, LaterReportContradictsARestoredDiskAfterAnyNumberOfStarts) {
  for (std::uint64_t seed = 1; seed <= 2000; ++seed) {
    ModelNode node(seed);
    node.RunAtRandom();
    const WalPosition earlier_report = node.WriteAndReport();
    node.CopyDisk();
    node.RunAtRandom();
    const WalPosition later_report = node.WriteAndReport();
    node.RestoreCopy();
    std::vector<WalPosition> starts = node.Start().starts();
    for (std::uint64_t count = 1; count <= seed % 5; ++count) {
      starts.push_back({Incarnation{2 * count}, starts.back().sequence + kRestartSequenceGap});
    }
    const RunHistory history({starts.begin(), starts.end() - 1}, starts.back());
    ASSERT_TRUE(history.IsContradictedBy(later_report)) << seed;
    ASSERT_FALSE(history.IsContradictedBy(earlier_report)) << seed;
  }
}

}  // namespace
}  // namespace rpstore
