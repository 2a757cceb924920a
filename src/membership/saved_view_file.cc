#include "membership/saved_view_file.h"

#include "membership/gossip.pb.h"

namespace rpstore {

ClusterId ReadSavedClusterId(FileSystem& file_system, const std::string& directory) {
  const Result<std::string> payload = ReadCheckedFile(file_system, GetSavedViewPath(directory),
                                                      kViewFormatVersion, OpenMode::kReadOnly);
  wire::SavedView saved;
  return ClusterId{payload && saved.ParseFromString(*payload) ? saved.cluster_id() : 0};
}

}  // namespace rpstore
