#pragma once

#include "cli/command.h"

namespace rpstore {

// Adds `confirm-disks` to the command `node`.
void AddConfirmDisksCommand(Command& node);

}  // namespace rpstore
