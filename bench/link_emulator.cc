// Connects TUN devices by links with a delay and a rate limit, on kernels without netem.
//
// Usage: link_emulator HOST_COUNT FIRST_ADDRESS DELAY_US CLIENT_MBIT_S SERVER_MBIT_S COMMAND_FIFO
//
// Host N has the device linkN and the address FIRST_ADDRESS + N. Host 0 is that of the clients. The
// line "N MICROSECONDS" in COMMAND_FIFO stalls host N: it sends and receives nothing for that long.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <deque>
#include <optional>
#include <sstream>
#include <stdexcept>
#include <string>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

struct Packet {
  Clock::time_point time;  // Of its arrival at a queue, or of its departure once it has left.
  std::string bytes;
};

// One direction of a host's link.
class PacketQueue {
 public:
  explicit PacketQueue(double megabits_per_second) : ns_per_byte_(8000 / megabits_per_second) {}

  void Push(Packet packet) { packets_.push_back(std::move(packet)); }
  void StallUntil(Clock::time_point time) { free_time_ = std::max(free_time_, time); }

  Clock::time_point GetDepartureTime() const {
    if (packets_.empty()) return Clock::time_point::max();
    const Packet& packet = packets_.front();
    const double transfer_ns = ns_per_byte_ * static_cast<double>(packet.bytes.size());
    return std::max(free_time_, packet.time) +
           std::chrono::nanoseconds(static_cast<std::int64_t>(transfer_ns));
  }

  std::optional<Packet> PopDuePacket(Clock::time_point now) {
    if (GetDepartureTime() > now) return std::nullopt;
    free_time_ = GetDepartureTime();
    Packet packet{free_time_, std::move(packets_.front().bytes)};
    packets_.pop_front();
    return packet;
  }

 private:
  double ns_per_byte_;
  Clock::time_point free_time_;
  std::deque<Packet> packets_;
};

struct Host {
  int descriptor;
  PacketQueue egress;
  PacketQueue ingress;
};

int CheckResult(int result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

int CreateDevice(int host_index) {
  const int descriptor = CheckResult(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun");
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::snprintf(request.ifr_name, IFNAMSIZ, "link%d", host_index);
  CheckResult(ioctl(descriptor, TUNSETIFF, &request), request.ifr_name);
  return descriptor;
}

class LinkEmulator {
 public:
  explicit LinkEmulator(char** arguments)
      : first_address_(ntohl(inet_addr(arguments[2]))), delay_(std::stoi(arguments[3])) {
    for (int index = 0; index < std::stoi(arguments[1]); ++index) {
      const PacketQueue queue(std::stod(arguments[index == 0 ? 4 : 5]));
      hosts_.push_back({CreateDevice(index), queue, queue});
      polled_.push_back({hosts_.back().descriptor, POLLIN, 0});
    }
    polled_.push_back({CheckResult(open(arguments[6], O_RDWR), arguments[6]), POLLIN, 0});
  }

  [[noreturn]] void Run() {
    while (true) {
      const std::chrono::nanoseconds wait_time = std::clamp<Clock::duration>(
          ForwardDuePackets() - Clock::now(), {}, std::chrono::milliseconds(100));
      const timespec timeout{0, wait_time.count()};
      ppoll(polled_.data(), polled_.size(), &timeout, nullptr);
      for (std::size_t index = 0; index < hosts_.size(); ++index) {
        if (polled_[index].revents != 0) ReadPackets(hosts_[index]);
      }
      if (polled_.back().revents != 0) ReadCommands();
    }
  }

 private:
  void ReadPackets(Host& host) {
    for (ssize_t size = 0; (size = read(host.descriptor, buffer_.data(), buffer_.size())) > 0;)
      host.egress.Push({Clock::now(), std::string(buffer_.data(), size)});
  }

  void ReadCommands() {
    const ssize_t size = read(polled_.back().fd, buffer_.data(), buffer_.size());
    std::istringstream lines(std::string(buffer_.data(), std::max<ssize_t>(size, 0)));
    for (std::int64_t index = 0, duration_us = 0; lines >> index >> duration_us;) {
      const Clock::time_point end_time = Clock::now() + std::chrono::microseconds(duration_us);
      hosts_.at(index).egress.StallUntil(end_time);
      hosts_.at(index).ingress.StallUntil(end_time);
    }
  }

  Host* FindDestination(const std::string& packet) {
    iphdr header{};
    std::memcpy(&header, packet.data(), std::min(sizeof(header), packet.size()));
    const std::uint32_t index = ntohl(header.daddr) - first_address_;
    return header.version == IPVERSION && index < hosts_.size() ? &hosts_[index] : nullptr;
  }

  // Returns when the next packet is due.
  Clock::time_point ForwardDuePackets() {
    const Clock::time_point now = Clock::now();
    for (Host& host : hosts_) {
      while (std::optional<Packet> packet = host.egress.PopDuePacket(now)) {
        packet->time += delay_;
        if (Host* destination = FindDestination(packet->bytes))
          destination->ingress.Push(std::move(*packet));
      }
    }
    Clock::time_point next_time = Clock::time_point::max();
    for (Host& host : hosts_) {
      while (const std::optional<Packet> packet = host.ingress.PopDuePacket(now))
        std::ignore = write(host.descriptor, packet->bytes.data(), packet->bytes.size());
      next_time =
          std::min({next_time, host.egress.GetDepartureTime(), host.ingress.GetDepartureTime()});
    }
    return next_time;
  }

  const std::uint32_t first_address_;
  const std::chrono::microseconds delay_;
  std::vector<Host> hosts_;
  std::vector<pollfd> polled_;  // The hosts' devices, and then the FIFO.
  std::array<char, 65536> buffer_{};
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 7) throw std::invalid_argument("expected 6 arguments; see link_emulator.cc");
  prctl(PR_SET_TIMERSLACK, 1000);
  LinkEmulator(argv).Run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "link_emulator: %s\n", error.what());
  return 1;
}
