#include "runtime/tcp/socket_activity.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <array>
#include <thread>

namespace rpstore {
namespace {

using boost::asio::ip::tcp;

TEST(SocketActivityTest, DroppedPacketIsCountedAsLost) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket sender(context);
  sender.connect(acceptor.local_endpoint());
  tcp::socket receiver = acceptor.accept();
  std::array<char, 1> byte{};
  sender.write_some(boost::asio::buffer(byte));
  receiver.read_some(boost::asio::buffer(byte));
  EXPECT_EQ(CountLostPackets(sender.native_handle()), 0);

  const int descriptor = receiver.native_handle();
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
  sender.write_some(boost::asio::buffer(byte));
  while (!IsRetransmitting(sender.native_handle()))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof(filter)), 0);
  receiver.read_some(boost::asio::buffer(byte));
  EXPECT_GT(CountLostPackets(sender.native_handle()), 0);
}

}  // namespace
}  // namespace rpstore
