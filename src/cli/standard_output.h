#pragma once

#include <sys/types.h>

#include <fstream>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

// The standard output of this process, which other processes may share. Its errors are kIoError.
// Calls must not overlap.
class StandardOutput {
 public:
  static StandardOutput& GetInstance();

  // Writes the text that `fmt::print` has buffered, and then `bytes`. The output of another rpstore
  // process never lands inside `bytes`.
  Status Write(std::string_view bytes);
  // Like Write, but first ends an incomplete last line of a file. Otherwise the first of `lines`
  // would be joined to the fragment that a killed process has left.
  Status AppendLines(std::string_view lines);

  // Returns the write errors that a file system reports only at `close`. The output stays open.
  Status CheckClose();
  // Returns kInvalidArgument if WaitUntilDelivered cannot work with this type of output.
  Status CheckDeliveryIsObservable() const;
  // Syncs a file, and waits until a pipe or a socket has been read. Fails if its reader has closed
  // it with bytes unread. A terminal needs neither.
  Status WaitUntilDelivered() const;

 private:
  StandardOutput();

  bool MayHaveIncompleteLastLine();

  const mode_t file_type_;
  // A shell opens the descriptor itself only for writing. Closing this would release the lock.
  std::ifstream file_reader_;
  off_t appended_size_bytes_ = 0;  // The file's size after the last AppendLines.
};

}  // namespace rpstore
