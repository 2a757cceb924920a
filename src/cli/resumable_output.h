#pragma once

#include "rpstore/status.h"

// Standard output of a command that saves its position, and that a later run continues.
namespace rpstore {

// If standard output is a file whose last line is incomplete, writes a line end. Otherwise the
// first new line would be joined to the fragment that an interrupted run has left.
Status TerminateIncompleteOutputLine();

// Syncs standard output if it is a file, and waits until it is empty if it is a pipe. Returns
// kIoError if the pipe's reader has closed it with bytes unread. Requires a flushed stream.
Status SyncStandardOutput();

}  // namespace rpstore
