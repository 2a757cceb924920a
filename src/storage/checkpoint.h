#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace rpstore {

class File;

// A complete state: a manifest plus the immutable, synced files that it refers to. Copying the
// files into another directory and opening the manifest there reproduces the state.
struct Checkpoint {
  std::string manifest;
  std::vector<std::string> file_names;
  // The files are not deleted while a copy of `pin` exists. Release it on the event loop.
  std::shared_ptr<const void> pin;
  // Optional. Returns the descriptor through which the store reads a pinned file, or nullptr. It
  // still has the contents if the file was deleted or replaced.
  std::function<std::shared_ptr<File>(const std::string& name)> find_open_file;
};

}  // namespace rpstore
