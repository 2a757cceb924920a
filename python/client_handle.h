#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <stop_token>
#include <utility>
#include <vector>

#include "rpstore/client.h"

namespace rpstore {

// Owns the Client of a Python client, so that no wait for it blocks a signal handler. Its methods
// require the GIL.
class ClientHandle {
 public:
  explicit ClientHandle(std::unique_ptr<Client> client) : client_(std::move(client)) {}
  ClientHandle(const ClientHandle&) = delete;
  ClientHandle& operator=(const ClientHandle&) = delete;
  // Closes the client, in the background if an abandoned call is still pending.
  ~ClientHandle();

  // Raises InvalidArgumentError after CloseInBackground.
  const std::shared_ptr<Client>& GetClient() const;
  // Another thread waits for the pending calls, destroys the client and runs `done`, if it is set.
  void CloseInBackground(std::function<void()> done);

  // Counts a call as pending until the result, which runs `done`, is called.
  template <typename Done>
  auto TrackCall(Done done) {
    ++*pending_count_;
    return [count = pending_count_, done = std::move(done)](auto outcome) mutable {
      --*count;
      done(std::move(outcome));
    };
  }

  // Calls `start(client, stop_token, done)`, and returns the argument of `done`. If a signal
  // handler raises meanwhile, it requests the stop and throws that exception.
  template <typename Outcome, typename Start>
  Outcome AwaitCall(Start start, bool is_write = false) {
    struct Call {
      std::optional<Outcome> outcome;
      std::promise<void> end;
    };
    if (is_write) AwaitInterruptedWrites();
    Client& client = *GetClient();
    const auto call = std::make_shared<Call>();
    const CallEnd end = std::make_shared<std::shared_future<void>>(call->end.get_future());
    std::stop_source stop_source;
    start(client, stop_source.get_token(), TrackCall([call](Outcome outcome) {
            call->outcome = std::move(outcome);
            call->end.set_value();
          }));
    try {
      WaitInterruptibly(end, is_write);
    } catch (...) {
      stop_source.request_stop();
      throw;
    }
    return std::move(*call->outcome);
  }

 private:
  using CallEnd = std::shared_ptr<const std::shared_future<void>>;

  // With `is_write`, the call counts as interrupted while a handler runs, and once one has raised.
  void WaitInterruptibly(const CallEnd& end, bool is_write);
  // A write cannot be stopped, and must not be ordered after the caller's next one.
  void AwaitInterruptedWrites();

  std::shared_ptr<Client> client_;
  const std::shared_ptr<std::atomic<std::size_t>> pending_count_ =
      std::make_shared<std::atomic<std::size_t>>(0);
  std::vector<CallEnd> interrupted_writes_;
};

}  // namespace rpstore
