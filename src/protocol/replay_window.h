#pragma once

#include <cstdint>

namespace rpstore {

// Admits each call id of a connection at most once, like the anti-replay window of IPsec. An id
// that arrives 64 or more positions late is rejected, which its sender sees as a lost request.
class ReplayWindow {
 public:
  [[nodiscard]] bool Admit(std::uint64_t id) {
    if (id > highest_id_) {
      admitted_bits_ = id - highest_id_ < kWindowBits ? admitted_bits_ << (id - highest_id_) : 0;
      highest_id_ = id;
    }
    const std::uint64_t age = highest_id_ - id;
    if (age >= kWindowBits || (admitted_bits_ >> age & 1) != 0) return false;
    admitted_bits_ |= std::uint64_t{1} << age;
    return true;
  }

  std::uint64_t highest_id() const { return highest_id_; }

 private:
  static constexpr std::uint64_t kWindowBits = 64;

  std::uint64_t highest_id_ = 0;
  std::uint64_t admitted_bits_ = 0;  // Bit N stands for highest_id_ - N.
};

}  // namespace rpstore
