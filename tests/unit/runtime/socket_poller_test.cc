#include "runtime/tcp/socket_poller.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>

#include <boost/system/system_error.hpp>

#include "base/error.h"
#include "runtime/event_loop.h"

namespace rpstore {
namespace {

// One end of a socket pair, which reads at most two bytes at a time.
class PairedSocket final : public SocketPoller::Socket {
 public:
  PairedSocket(SocketPoller& poller, std::string& received) : poller_(poller), received_(received) {
    RP_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors_) == 0);
    RP_CHECK(poller.AddSocket(descriptors_[0], *this));
  }
  ~PairedSocket() override {
    poller_.RemoveSocket(descriptors_[0], *this);
    for (const int descriptor : descriptors_) close(descriptor);
  }

  void SendFromPeer(std::string_view bytes) const {
    ASSERT_EQ(write(descriptors_[1], bytes.data(), bytes.size()), bytes.size());
  }
  void ShutDownPeer() const { shutdown(descriptors_[1], SHUT_WR); }

 private:
  SocketPoller::ReadResult HandleReadable() override {
    char buffer[2];
    const ssize_t count = read(descriptors_[0], buffer, sizeof(buffer));
    if (count < 0) return {};
    received_.append(count == 0 ? "<end>" : std::string_view(buffer, count));
    return {static_cast<std::size_t>(count), count == sizeof(buffer)};
  }
  void HandleWritable() override {}

  SocketPoller& poller_;
  std::string& received_;
  int descriptors_[2];
};

class SocketPollerTest : public testing::Test {
 protected:
  PairedSocket& AddSocket(TrafficClass traffic_class) {
    sockets_.emplace_back(poller_, received_).set_traffic_class(traffic_class);
    return sockets_.back();
  }

  Reactor reactor_;
  SocketPoller poller_{reactor_};
  std::string received_;
  std::deque<PairedSocket> sockets_;
};

TEST_F(SocketPollerTest, HigherPrioritiesOvertakeBacklog) {
  constexpr std::size_t kBacklogCount = 300;
  while (sockets_.size() < kBacklogCount) AddSocket(TrafficClass::kWrite).SendFromPeer("w");
  while (received_.empty()) reactor_.run_one();
  const std::size_t first_count = received_.size();
  ASSERT_LT(first_count, kBacklogCount);

  AddSocket(TrafficClass::kRead).SendFromPeer("s");
  AddSocket(TrafficClass::kControl).SendFromPeer("n");
  while (received_.size() < kBacklogCount + 2) reactor_.run_one();
  EXPECT_EQ(received_.find("ns"), first_count);
}

TEST_F(SocketPollerTest, ReadBatchHandlerRunsBetweenReadsAndMayRemoveUnreadSockets) {
  constexpr std::size_t kSocketCount = 100;
  while (sockets_.size() < kSocketCount) AddSocket(TrafficClass::kControl).SendFromPeer("r");
  std::size_t handler_count = 0;
  reactor_.set_read_batch_handler([&] {
    EXPECT_LT(received_.size(), sockets_.size());
    sockets_.pop_back();
    ++handler_count;
  });
  while (received_.empty()) reactor_.run_one();
  EXPECT_GT(handler_count, 1);
  EXPECT_EQ(received_.size(), kSocketCount - handler_count);
}

TEST_F(SocketPollerTest, OneEventDeliversAllBytesAndTheEnd) {
  const PairedSocket& socket = AddSocket(TrafficClass::kControl);
  socket.SendFromPeer("abcde");
  socket.ShutDownPeer();
  while (!received_.ends_with("<end>")) ASSERT_EQ(reactor_.run_one_for(std::chrono::minutes(1)), 1);
  EXPECT_EQ(received_, "abcde<end>");
}

TEST_F(SocketPollerTest, DescriptorTableIsGrownBeforeAnySocketOpens) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  std::ifstream status("/proc/self/status");
  std::string field;
  while (status >> field && field != "FDSize:") continue;
  rlim_t entry_count = 0;
  status >> entry_count;
  EXPECT_GE(entry_count, std::min<rlim_t>(limit.rlim_cur, 32768));
}

TEST(EventLoopTest, CreationWithoutFreeDescriptorsIsAnError) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const int lowest_free_descriptor = dup(STDOUT_FILENO);
  close(lowest_free_descriptor);
  // A loop needs four descriptors. UBSan needs two to check the type of the exception.
  const rlimit low_limit{static_cast<rlim_t>(lowest_free_descriptor) + 3, limit.rlim_max};
  ASSERT_TRUE(EventLoop::Create({}));
  // Asio constructs its exception while none is free, so UBSan must have cached these types.
  std::ignore = boost::system::system_error({EMFILE, boost::system::system_category()}, "");
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const auto loop = EventLoop::Create({});
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  ASSERT_FALSE(loop);
  EXPECT_EQ(loop.error().message(), "cannot create an event loop: Too many open files");
}

}  // namespace
}  // namespace rpstore
