#pragma once

#include <memory>
#include <string>
#include <vector>

namespace rpstore {

// A complete state: a manifest plus the immutable, synced files that it refers to. Copying the
// files into another directory and opening the manifest there reproduces the state.
struct Checkpoint {
  std::string manifest;
  std::vector<std::string> file_names;
  // The files are not deleted while a copy of `pin` exists. Release it on the event loop.
  std::shared_ptr<const void> pin;
};

}  // namespace rpstore
