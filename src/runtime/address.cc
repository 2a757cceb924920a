#include "runtime/address.h"

#include <boost/asio/ip/address.hpp>

#include <charconv>

#include "base/error.h"

namespace rpstore {
namespace {

bool ParseNumber(std::string_view text, std::uint16_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string NetworkAddress::ToString() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  std::string text =
      is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
  return loop_index == 0 ? text : fmt::format("{}/{}", text, loop_index);
}

bool NetworkAddress::IsLoopback() const {
  boost::system::error_code error;
  return host == "localhost" || boost::asio::ip::make_address(host, error).is_loopback();
}

bool NetworkAddress::IsWildcard() const {
  boost::system::error_code error;
  return boost::asio::ip::make_address(host, error).is_unspecified() && !error;
}

Result<NetworkAddress> ParseAddress(std::string_view text) {
  const std::string_view endpoint = GetHostAddress(text);
  const std::size_t colon = endpoint.rfind(':');
  std::string_view host = endpoint.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);

  NetworkAddress address{std::string(host)};
  if (colon == std::string_view::npos || host.empty() ||
      (!bracketed && host.find(':') != std::string_view::npos) ||
      !ParseNumber(endpoint.substr(colon + 1), address.port) || address.port == 0 ||
      (endpoint != text && !ParseNumber(text.substr(endpoint.size() + 1), address.loop_index))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "address \"{}\" is not HOST:PORT with a port from 1 to 65535", text);
  }
  return address;
}

}  // namespace rpstore
