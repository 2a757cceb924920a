// The files in which init records the clusters that it has seen. See journal/named-clusters.md.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/seed_list.h"

namespace rpstore {

struct ClusterFile {
  std::string path;
  SeedList seeds;  // Has a cluster id.
};

// Returns the name of the file of `cluster_id` in the working directory.
std::string GetDefaultClusterFileName(ClusterId cluster_id);

// Returns nullopt if there is no file. An unreadable one is an error, since it may name a cluster.
Result<std::optional<ClusterFile>> ReadClusterFile(const std::string& path);

// Reads each rpstore*.cluster of the working directory. If that cannot be listed, prints a warning
// and returns no file.
Result<std::vector<ClusterFile>> ReadDefaultClusterFiles();

// Returns the first of `files` that has one of `addresses`, as spelled or after resolving names.
Result<std::optional<ClusterFile>> FindClusterFileByAddress(
    const std::vector<ClusterFile>& files, const std::vector<std::string>& addresses);

// Replaces the file atomically and durably.
Status WriteClusterFile(const ClusterFile& file);

}  // namespace rpstore
