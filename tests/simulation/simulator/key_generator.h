#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/simulator/random_source.h"

namespace rpstore {

// Draws keys of one randomly selected shape.
class KeyGenerator {
 public:
  explicit KeyGenerator(RandomSource& random);

  std::string DrawNewKey();
  // Returns a key that DrawNewKey has returned, with a bias to the latest ones.
  std::string DrawUsedKey();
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
    kCount
  };

  std::string MakeKey();

  RandomSource& random_;
  const Shape shape_;
  std::vector<std::string> used_keys_;
};

}  // namespace rpstore
