#pragma once

#include <compare>
#include <cstdint>
#include <type_traits>

namespace rpstore {

// Zero means "none" for every id. Node, host, group and cluster ids and incarnations are random.
enum class ClusterId : std::uint64_t {};
// One event loop with its own WAL and directory. A process with --threads N runs N of them.
enum class NodeId : std::uint64_t {};
// Shared by the nodes of one process. A group never has two members on one host.
enum class HostId : std::uint64_t {};
enum class GroupId : std::uint64_t {};
// Drawn at every start of a node and compared only for equality.
enum class Incarnation : std::uint64_t {};
enum class Epoch : std::uint64_t {};
enum class Term : std::uint64_t {};
enum class LogIndex : std::uint64_t {};

template <typename Enum>
constexpr std::underlying_type_t<Enum> ToInteger(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Not a concept: Clang 14 rejects these operators for an integer T before it checks constraints.
template <typename T>
using EnableIfOrdinal = std::enable_if_t<
    std::is_same_v<T, Epoch> || std::is_same_v<T, Term> || std::is_same_v<T, LogIndex>, int>;

template <typename T, EnableIfOrdinal<T> = 0>
constexpr T operator+(T value, std::uint64_t offset) {
  return T{ToInteger(value) + offset};
}
template <typename T, EnableIfOrdinal<T> = 0>
constexpr T operator-(T value, std::uint64_t offset) {
  return T{ToInteger(value) - offset};
}
template <typename T, EnableIfOrdinal<T> = 0>
constexpr std::uint64_t operator-(T left, T right) {
  return ToInteger(left) - ToInteger(right);
}

// Ordered lexicographically by (term, index).
struct LogPosition {
  Term term{};
  LogIndex index{};
  auto operator<=>(const LogPosition&) const = default;  // NOLINT(modernize-use-nullptr)
};

}  // namespace rpstore
