#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace rpstore {

// Immutable bytes with shared ownership. Copies share the bytes and may cross threads.
class Slice {
 public:
  Slice() = default;
  explicit Slice(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `owner` must keep `view` valid.
  Slice(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // The result keeps the whole underlying buffer allocated. Requires offset <= size().
  Slice GetSubslice(std::size_t offset, std::size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(offset, length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace rpstore
