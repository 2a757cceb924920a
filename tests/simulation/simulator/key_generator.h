#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rpstore/key_codec.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// Draws keys of one randomly selected shape.
class KeyGenerator {
 public:
  // With a `retention_cutoff`, the keys are timestamped, and half expire within 40 seconds.
  KeyGenerator(RandomSource& random, std::optional<Timestamp> retention_cutoff);

  // Forgets the used keys, and starts their next generation. At most two calls are allowed.
  void ReplaceKeys();
  // Returns the number of calls of ReplaceKeys before `key` was drawn.
  static int GetGeneration(std::string_view key);

  std::string DrawNewKey();
  // Returns a key that DrawNewKey has returned, with a bias to the latest ones.
  std::string DrawUsedKey();
  // Returns `count` ascending keys that extend a new or a used key. Some become used keys.
  std::vector<std::string> DrawAdjacentKeys(std::size_t count);
  // Returns a used key, its successor or a prefix of it.
  std::string DrawBound();

 private:
  enum class Shape : std::uint8_t {
    kFewKeys,
    kUniform,
    kRouteTails,
    kDescending,
    kLong,
    kBinary,
    kExpiring,  // Never drawn.
  };
  // The last byte of the keys of generations 1 and 2.
  static constexpr std::string_view kGenerationSuffixes = "#$";

  std::string MakeKey();
  std::string MakeExpiringKey();

  RandomSource& random_;
  const Shape shape_;
  const Timestamp retention_cutoff_;
  std::size_t generation_ = 0;
  std::vector<std::string> used_keys_;
  std::string adjacent_prefix_;  // Of the last DrawAdjacentKeys.
  std::size_t adjacent_number_ = 0;
};

}  // namespace rpstore
