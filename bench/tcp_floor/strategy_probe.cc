#include "strategy_probe.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <boost/asio.hpp>
#include <chrono>
#include <deque>
#include <optional>
#include <random>
#include <span>
#include <thread>

#include <nlohmann/json.hpp>

#include "request_header.h"

namespace rpstore {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr std::size_t kReplicaCount = 3;
constexpr std::uint32_t kSmallResultBytes = 5000;
constexpr std::uint32_t kLargeResultBytes = 2'600'000;
constexpr std::uint32_t kWarmUpBytes = 1 << 20;
constexpr milliseconds kMinThirdRequestDelay{5};

struct Strategy {
  const char* name;
  std::uint32_t result_bytes;
  std::uint32_t piece_count;
  std::size_t max_pending_pieces;  // Per server.
  // An idle server repeats a piece whose last request is this old.
  std::optional<milliseconds> takeover_delay;
};

constexpr std::array<Strategy, 5> kStrategies = {{
    {"small", kSmallResultBytes, 1, 1, std::nullopt},
    {"small_hedged", kSmallResultBytes, 1, 1, milliseconds(4)},
    {"large_thirds", kLargeResultBytes, 3, 1, std::nullopt},
    {"large_late_takeover", kLargeResultBytes, 6, 2, milliseconds(15)},
    {"large_immediate_takeover", kLargeResultBytes, 12, 2, milliseconds(0)},
}};

void RequestBytes(tcp::socket& socket, std::uint32_t reply_bytes) {
  const RequestHeader header{sizeof(RequestHeader), reply_bytes};
  asio::write(socket, asio::buffer(&header, sizeof(header)));
}

// One sample.
class Transfer {
 public:
  Transfer(const Strategy& strategy, std::span<tcp::socket> sockets, std::string& buffer)
      : strategy_(strategy),
        piece_bytes_(strategy.result_bytes / strategy.piece_count),
        buffer_(buffer),
        pieces_(strategy.piece_count) {
    for (tcp::socket& socket : sockets) sources_.push_back({&socket, {}, 0});
  }

  // Returns the time until each piece had arrived once, and leaves the connections idle.
  Clock::duration MeasureLatency() {
    const Clock::time_point start = Clock::now();
    while (!std::ranges::all_of(pieces_, &Piece::is_received)) {
      SendRequests();
      ReceiveReplies();
    }
    const Clock::duration latency = Clock::now() - start;
    for (const Source& source : sources_) {
      while (!source.pending_pieces.empty()) ReceiveReplies();
    }
    return latency;
  }

 private:
  struct Piece {
    Clock::time_point last_request_time;
    std::size_t request_count = 0;
    bool is_received = false;
  };
  struct Source {
    tcp::socket* socket;
    std::deque<Piece*> pending_pieces;
    std::size_t received_bytes;  // Of the first pending piece.
  };

  // Prefers the first unrequested piece, and then the last one with the fewest requests.
  Piece* SelectPiece(const Source& source) {
    const auto unrequested = std::ranges::find(pieces_, 0U, &Piece::request_count);
    if (unrequested != pieces_.end()) return &*unrequested;
    if (!strategy_.takeover_delay || !source.pending_pieces.empty()) return nullptr;
    Piece* selected = nullptr;
    for (Piece& piece : pieces_) {
      const milliseconds delay = piece.request_count == 1
                                     ? *strategy_.takeover_delay
                                     : std::max(*strategy_.takeover_delay, kMinThirdRequestDelay);
      if (piece.is_received || Clock::now() < piece.last_request_time + delay) continue;
      if (selected == nullptr || piece.request_count <= selected->request_count) selected = &piece;
    }
    return selected;
  }

  void SendRequests() {
    for (std::size_t depth = 0; depth < strategy_.max_pending_pieces; ++depth) {
      for (Source& source : sources_) {
        Piece* const piece = source.pending_pieces.size() > depth ? nullptr : SelectPiece(source);
        if (piece == nullptr) continue;
        RequestBytes(*source.socket, piece_bytes_);
        source.pending_pieces.push_back(piece);
        piece->last_request_time = Clock::now();
        ++piece->request_count;
      }
    }
  }

  // Waits for at most a millisecond, which is the resolution of the takeover delay.
  void ReceiveReplies() {
    std::array<pollfd, kReplicaCount> descriptors{};
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      descriptors[index] = {sources_[index].socket->native_handle(), POLLIN, 0};
    }
    poll(descriptors.data(), descriptors.size(), 1);
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      if (descriptors[index].revents == 0) continue;
      Source& source = sources_[index];
      source.received_bytes += source.socket->read_some(asio::buffer(buffer_));
      for (; source.received_bytes >= piece_bytes_; source.received_bytes -= piece_bytes_) {
        source.pending_pieces.front()->is_received = true;
        source.pending_pieces.pop_front();
      }
    }
  }

  const Strategy& strategy_;
  const std::uint32_t piece_bytes_;
  std::string& buffer_;
  std::vector<Piece> pieces_;
  std::vector<Source> sources_;
};

}  // namespace

nlohmann::json CompareStrategies(const std::vector<std::string>& hosts, std::uint16_t port,
                                 double rate, double seconds) {
  using Seconds = std::chrono::duration<double>;
  const auto end = Clock::now() + Seconds(seconds);
  asio::io_context context(1);
  tcp::resolver resolver(context);
  std::string buffer(kWarmUpBytes, '\0');
  std::vector<tcp::socket> sockets;
  for (std::size_t index = 0; index < std::max(hosts.size(), kReplicaCount); ++index) {
    tcp::socket& socket = sockets.emplace_back(context);
    asio::connect(socket,
                  resolver.resolve(tcp::v4(), hosts[index % hosts.size()], std::to_string(port)));
    socket.set_option(tcp::no_delay(true));
    RequestBytes(socket, kWarmUpBytes);  // Opens the congestion and receive windows.
    asio::read(socket, asio::buffer(buffer));
  }
  std::mt19937 random(std::random_device{}());
  nlohmann::json latencies_us = nlohmann::json::object();
  while (Clock::now() < end) {
    std::ranges::shuffle(sockets, random);
    const Strategy& strategy = kStrategies[random() % kStrategies.size()];
    Transfer transfer(strategy, std::span(sockets).first(kReplicaCount), buffer);
    latencies_us[strategy.name].push_back(transfer.MeasureLatency() / std::chrono::microseconds(1));
    const Seconds pause(std::exponential_distribution<double>(rate)(random));
    std::this_thread::sleep_until(std::min(end, Clock::now() + pause));
  }
  return latencies_us;
}

}  // namespace rpstore
