#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include <tl/expected.hpp>

namespace rpstore {

// The numeric values are part of the wire and disk formats.
enum class StatusCode : std::uint8_t {
  kOk = 0,
  kNotFound = 1,
  kAlreadyExists = 2,
  kInvalidArgument = 3,
  // Refusals: a write was certainly not stored; a scan is incomplete.
  kUnavailable = 4,
  kOverloaded = 5,
  kDiskFull = 6,
  kPermissionDenied = 7,
  // A write may or may not have been stored.
  kOutcomeUnknown = 8,
  // The remaining codes are internal: Client retries them and never returns them.
  kMisdirected = 9,
  kNotLeader = 10,
  kCorruption = 11,
  kIoError = 12,
};

// Returns the snake_case name of `code`, such as "outcome_unknown".
std::string_view GetStatusCodeName(StatusCode code);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}
  static Status Ok() { return {}; }

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return message_; }

  // Returns this status with "`context`: " before its message. An ok status is unchanged.
  Status AddContext(std::string_view context) const;
  // Returns "ok" or "<code name>: <message>".
  std::string ToString() const;

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

// A value, or a status that is not ok.
template <typename T>
using Result = tl::expected<T, Status>;

}  // namespace rpstore
