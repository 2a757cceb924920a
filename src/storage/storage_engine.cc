#include "base/error.h"
#include "storage/partitioned_store.h"
#include "storage/record_store.h"

namespace rpstore {
namespace storage {
namespace {

class SegmentStorageEngine final : public StorageEngine {
 public:
  SegmentStorageEngine(Runtime& runtime, Metrics& metrics, const StorageOptions& options)
      : scheduler_(std::make_shared<StoreScheduler>(runtime, metrics, options)) {}

  void OpenStore(const std::string& directory, const std::string& manifest,
                 Callback<Status> on_corruption, Callback<Result<OpenedStore>> done) override {
    EngineResources& resources = scheduler_->resources();
    RunOnWorker(
        resources.runtime, WorkClass::kBackground,
        [directory, manifest, open_files = resources.open_files] {
          return RecoverStoredState(manifest, directory, open_files);
        },
        guard_.Wrap([this, directory, manifest, on_corruption = std::move(on_corruption),
                     done = std::move(done)](Result<StoredState> state) mutable {
          if (!state) return done(MakeError(state.error()));
          done(OpenedStore{std::make_unique<PartitionedStore>(scheduler_, directory, *state,
                                                              std::move(on_corruption)),
                           MakeCheckpoint(manifest, state->files)});
        }));
  }

  bool IsOverloaded() const override { return scheduler_->IsOverloaded(); }

 private:
  const std::shared_ptr<StoreScheduler> scheduler_;
  CallbackGuard guard_;
};

}  // namespace
}  // namespace storage

std::unique_ptr<StorageEngine> StorageEngine::Create(Runtime& runtime, Metrics& metrics,
                                                     const StorageOptions& options) {
  return std::make_unique<storage::SegmentStorageEngine>(runtime, metrics, options);
}

}  // namespace rpstore
