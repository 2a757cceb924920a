#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

// A split-block Bloom filter: a key sets one bit in each of the eight words of one 32-byte bucket,
// so that a query touches one or two cache lines and has no data-dependent branch.
namespace rpstore::storage {

inline constexpr std::size_t kFilterBucketBytes = 32;

std::uint64_t HashFilterKey(std::string_view key);

std::string BuildFilter(std::span<const std::uint64_t> key_hashes, std::size_t bits_per_key);

// Starts loading the bytes that MatchesFilter reads.
void PrefetchFilter(std::string_view filter, std::uint64_t key_hash);

// Returns false only if `key_hash` was not added. An empty `filter` matches every key.
bool MatchesFilter(std::string_view filter, std::uint64_t key_hash);

}  // namespace rpstore::storage
