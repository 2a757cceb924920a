#pragma once

#include <functional>
#include <vector>

#include "rpstore/client.h"

namespace rpstore {

// Client::WriteAsync for bulk loaders. Not a public interface.
class GeneratedWrites {
 public:
  // Calls `generate` on the I/O thread, and writes its result. That thread frees the keys and
  // values, which costs several times as much if another thread has allocated them.
  static void WriteAsync(Client& client, std::function<std::vector<Mutation>()> generate,
                         std::function<void(std::vector<Status>)> done);
};

}  // namespace rpstore
