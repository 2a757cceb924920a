#include "client_handle.h"

#include <chrono>
#include <system_error>
#include <thread>

#include "conversions.h"
#include "gil.h"

namespace rpstore {
namespace {

constexpr std::chrono::milliseconds kSignalCheckInterval{50};

bool HasEnded(const std::shared_future<void>& end, std::chrono::milliseconds timeout) {
  return end.wait_for(timeout) == std::future_status::ready;
}

}  // namespace

ClientHandle::~ClientHandle() {
  if (*pending_count_ > 0) CloseInBackground(nullptr);
  RunWithoutGil([client = std::move(client_)]() mutable { client = nullptr; });
}

const std::shared_ptr<Client>& ClientHandle::GetClient() const {
  if (!client_) RaiseOnError({StatusCode::kInvalidArgument, "the client is closed"});
  return client_;
}

void ClientHandle::CloseInBackground(std::function<void()> done) {
  const auto close = [client = std::make_shared<std::shared_ptr<Client>>(std::move(client_)),
                      done = std::move(done)] {
    *client = nullptr;
    if (done) done();
  };
  try {
    std::thread(close).detach();
  } catch (const std::system_error&) {
    RunWithoutGil(close);
  }
}

void ClientHandle::WaitInterruptibly(const CallEnd& end, bool is_write) {
  while (!RunWithoutGil([&end] { return HasEnded(*end, kSignalCheckInterval); })) {
    if (is_write) interrupted_writes_.push_back(end);
    if (CallInterpreter(PyErr_CheckSignals) != 0) throw pybind11::error_already_set();
    if (is_write) std::erase(interrupted_writes_, end);
  }
}

void ClientHandle::AwaitInterruptedWrites() {
  // Other threads may change the list during a wait.
  for (const CallEnd& end : std::vector(interrupted_writes_))
    WaitInterruptibly(end, /*is_write=*/false);
  std::erase_if(interrupted_writes_, [](const CallEnd& end) { return HasEnded(*end, {}); });
}

}  // namespace rpstore
