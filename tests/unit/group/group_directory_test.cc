#include "group/group_directory.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::replication {
namespace {

TEST(GroupDirectoryTest, CheckpointThatWasMovedAwayIsNotReplaced) {
  SimulatedWorld world(/*seed=*/1);
  SimulatedMachine& machine = world.AddMachine();
  Runtime& runtime = machine.StartProcess();
  const GroupDirectory directory(
      runtime, FileInventory::Open(runtime.file_system(), "/data").value(), "/data", GroupId{1});
  ASSERT_TRUE(directory.WriteCheckpointNow({.state_directory = "state-1"}).ok());
  machine.disk().HideFiles("/checkpoint");
  EXPECT_EQ(directory.WriteCheckpointNow({.state_directory = "state-2"}).code(),
            StatusCode::kNotFound);
  EXPECT_TRUE(machine.disk().ListFiles("/checkpoint").empty());
}

}  // namespace
}  // namespace rpstore::replication
