#include "simulation/simulator/key_generator.h"

#include <algorithm>

#include <fmt/core.h>

#include "rpstore/limits.h"

namespace rpstore {

KeyGenerator::KeyGenerator(RandomSource& random, std::optional<Timestamp> retention_cutoff)
    : random_(random),
      shape_(retention_cutoff ? Shape::kExpiring
                              : static_cast<Shape>(
                                    random.DrawIndex(static_cast<std::size_t>(Shape::kExpiring)))),
      retention_cutoff_(retention_cutoff.value_or(Timestamp())) {}

void KeyGenerator::ReplaceKeys() {
  ++generation_;
  used_keys_.clear();
}

int KeyGenerator::GetGeneration(std::string_view key) {
  const std::size_t index = kGenerationSuffixes.find(key.back());
  return index == std::string_view::npos ? 0 : static_cast<int>(index) + 1;
}

std::string KeyGenerator::MakeExpiringKey() {
  Timestamp time = retention_cutoff_ + std::chrono::milliseconds(random_.DrawIndex(40'000));
  if (random_.DrawBoolean(0.4)) time += std::chrono::days(365);
  std::string key = EncodeKey(random_.DrawOneOf({"R1", "R17", "R170"}), time, "P1").value();
  // Such a key sorts among the expiring ones, but the codec rejects it, so it never expires.
  if (random_.DrawBoolean(0.1)) key[key.find('Z')] = 'Y';
  return key;
}

std::string KeyGenerator::MakeKey() {
  switch (shape_) {
    case Shape::kFewKeys:
      // The set slides, or one outage leaves more unknown writes on a key than can be checked.
      return fmt::format("k{}", used_keys_.size() / 8 + random_.DrawIndex(20));
    case Shape::kUniform:
      return fmt::format("{:016x}", random_.engine()());
    case Shape::kRouteTails:
      return fmt::format("R{}/2027-01-08T06:00:00.{:06}Z/P1", random_.DrawOneOf({1, 17, 17, 170}),
                         used_keys_.size());
    case Shape::kDescending:
      return fmt::format("{}", 999999 - used_keys_.size());
    case Shape::kLong:
      return fmt::format("{:p>{}}", random_.DrawIndex(200), kMaxKeyBytes);
    case Shape::kExpiring:
      return MakeExpiringKey();
    default: {
      std::string key(random_.DrawOneOf<std::size_t>({1, 2, 3, 4, 5}), '\0');
      for (char& byte : key) byte = random_.DrawOneOf({'\0', '\1', '\x7f', '\x80', '\xff'});
      return random_.DrawBoolean(0.01) ? std::string(kMaxKeyBytes, key.front()) : key;
    }
  }
}

std::string KeyGenerator::DrawNewKey() {
  std::string key = MakeKey();
  if (generation_ > 0) key.push_back(kGenerationSuffixes.at(generation_ - 1));
  if (key.size() > kMaxKeyBytes) key.erase(0, 1);
  return used_keys_.emplace_back(std::move(key));
}

std::string KeyGenerator::DrawUsedKey() {
  if (used_keys_.empty()) return DrawNewKey();
  const std::size_t window =
      std::min(used_keys_.size(), random_.DrawOneOf<std::size_t>({3, 20, SIZE_MAX}));
  return used_keys_[used_keys_.size() - 1 - random_.DrawIndex(window)];
}

std::vector<std::string> KeyGenerator::DrawAdjacentKeys(std::size_t count) {
  constexpr std::size_t kMaxSuffixBytes = 8;
  if (adjacent_prefix_.empty() || random_.DrawBoolean(0.3)) {
    adjacent_prefix_ = random_.DrawBoolean(0.5) ? DrawNewKey() : DrawUsedKey();
    adjacent_prefix_.resize(std::min(adjacent_prefix_.size(), kMaxKeyBytes - kMaxSuffixBytes));
  } else if (random_.DrawBoolean(0.3)) {
    adjacent_number_ -= random_.DrawIndex(std::min(adjacent_number_, count) + 1);  // An overlap.
  }
  std::vector<std::string> keys;
  while (keys.size() < count) {
    std::string& key =
        keys.emplace_back(fmt::format("{}+{:06}", adjacent_prefix_, adjacent_number_++));
    if (generation_ > 0) key.push_back(kGenerationSuffixes.at(generation_ - 1));
  }
  for (int index = 0; index < 3; ++index) used_keys_.push_back(keys[random_.DrawIndex(count)]);
  return keys;
}

std::string KeyGenerator::DrawBound() {
  std::string key = DrawUsedKey();
  if (random_.DrawBoolean(0.3))
    key.resize(std::min(random_.DrawIndex(key.size() + 2), kMaxKeyBytes));
  return key;
}

}  // namespace rpstore
