#pragma once

#include <memory>
#include <utility>

#include <absl/functional/any_invocable.h>

namespace rpstore {

template <typename... Args>
using Callback = absl::AnyInvocable<void(Args...)>;
using Task = Callback<>;

// A member that disables its owner's pending callbacks when the owner is destroyed. The wrapped
// callbacks must run on the owner's event loop.
class CallbackGuard {
 public:
  CallbackGuard() = default;
  CallbackGuard(const CallbackGuard&) = delete;
  CallbackGuard& operator=(const CallbackGuard&) = delete;

  template <typename Function>
  auto Wrap(Function function) const {
    return [token = std::weak_ptr<void>(token_),
            function = std::move(function)](auto&&... args) mutable {
      if (!token.expired()) function(std::forward<decltype(args)>(args)...);
    };
  }

  // Disables every callback wrapped so far.
  void CancelAll() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace rpstore
