#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "runtime/file_system.h"

// The file in which a node saves its wire::SavedView.
namespace rpstore {

inline constexpr std::uint32_t kViewFormatVersion = 1;

inline std::string GetSavedViewPath(const std::string& directory) {
  return directory + "/membership";
}

// Returns zero if the file is unreadable, or the node has not joined a cluster. Blocks, and needs
// only read access.
ClusterId ReadSavedClusterId(FileSystem& file_system, const std::string& directory);

}  // namespace rpstore
