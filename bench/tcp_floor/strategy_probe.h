// Compares ways to fetch one result from three servers that each have all of it. A sample has no
// look-up, read barrier, encryption or decoding, and its connections are warm, so the best
// strategy is a lower bound for a scan of that size in the same seconds.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace rpstore {

// Takes one sample at a time, about `rate` a second, each with a random strategy and three random
// `hosts`. Returns the latencies in microseconds by strategy. Throws if a connection fails.
nlohmann::json CompareStrategies(const std::vector<std::string>& hosts, std::uint16_t port,
                                 double rate, double seconds);

}  // namespace rpstore
