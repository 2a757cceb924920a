#include "support/local_resources.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace rpstore {

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent)
    : path_(parent / "rpstore-XXXXXX") {
  RP_CHECK(mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

std::string PickFreeAddress() {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  // The exclusive bind finds a port that is free on every address. With SO_REUSEADDR set
  // afterwards, a server can listen on it, but the kernel assigns it to no other socket.
  tcp::socket reservation(context, tcp::endpoint(tcp::v4(), 0));
  reservation.set_option(tcp::socket::reuse_address(true));
  const uint16_t port = reservation.local_endpoint().port();
  reservation.release();
  return fmt::format("127.0.0.1:{}", port);
}

}  // namespace rpstore
