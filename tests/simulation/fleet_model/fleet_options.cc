#include "simulation/fleet_model/fleet_options.h"

namespace rpstore::fleet_model {

// journal/fleet-model.md derives these sizes from the load of 600 servers.
std::map<std::string, FleetOptions> ListScenarios() {
  const FleetOptions contended{.server_count = 100,
                               .slowdown = 1.5,
                               .suspensions_per_second = 1,
                               .long_suspensions_per_second = 0.03,
                               .slow_periods_per_second = 0.004,
                               .settings = {{"bucket-capacity", "4MiB"}},
                               .route_count = 11'000,
                               .preload_records = 2'500'000,
                               .profile = workload::Profile::kAnyRoute,
                               .writer_count = 1000,
                               .insert_rate = 50'000,
                               .scan_rate = 333,
                               .ramp_up_seconds = 5,
                               .warmup_seconds = 30,
                               .duration_seconds = 140};
  FleetOptions contended_small = contended;
  contended_small.server_count = 24;
  contended_small.route_count = 2600;
  contended_small.preload_records = 600'000;
  contended_small.writer_count = 240;
  contended_small.insert_rate = 12'000;
  contended_small.scan_rate = 80;
  contended_small.dispatcher_count = 5;
  contended_small.warmup_seconds = 15;
  contended_small.duration_seconds = 60;
  return {
      {"contended", contended},
      {"contended-small", contended_small},
      {"light-load",
       {.preload_records = 20'000,
        .writer_count = 50,
        .insert_rate = 1000,
        .scan_rate = 20,
        .duration_seconds = 3}},
      {"busiest-route",
       {.server_count = 120,
        .slowdown = 1.25,
        .route_count = 5,
        .preload_records = 1'000'000,
        .writer_count = 5000,
        .insert_rate = 55'000,
        .scan_rate = 367,
        .ramp_up_seconds = 8,
        .warmup_seconds = 12,
        .duration_seconds = 45}},
      {"busiest-route-small",
       {.server_count = 48,
        .slowdown = 2.5,
        .settings = {{"bucket-capacity", "16MiB"}},
        .route_count = 2,
        .preload_records = 200'000,
        .writer_count = 2500,
        .insert_rate = 18'000,
        .scan_rate = 120,
        .ramp_up_seconds = 5,
        .warmup_seconds = 8,
        .duration_seconds = 25}},
      {"cold-start",
       {.server_count = 60,
        .slowdown = 1.25,
        .settings = {{"bucket-capacity", "512KiB"}},
        .route_count = 5000,
        .preload_records = 2'000'000,
        .profile = workload::Profile::kAnyRoute,
        .writer_count = 5000,
        .insert_rate = 30'000,
        .scan_rate = 200,
        .duration_seconds = 30}},
      {"cold-start-small",
       {.server_count = 24,
        .slowdown = 1.25,
        .settings = {{"bucket-capacity", "256KiB"}},
        .route_count = 2000,
        .preload_records = 500'000,
        .profile = workload::Profile::kAnyRoute,
        .writer_count = 5000,
        .insert_rate = 12'000,
        .scan_rate = 80,
        .duration_seconds = 12}},
      {"overload-small",
       {.server_count = 12,
        .settings = {{"bucket-capacity", "2MiB"}},
        .route_count = 1300,
        .preload_records = 300'000,
        .profile = workload::Profile::kAnyRoute,
        .writer_count = 200,
        .insert_rate = 6000,
        .surge = {.factor = 10},
        .scan_rate = 60,
        .warmup_seconds = 4,
        .duration_seconds = 18}},
      {"bulk-load",
       {.server_count = 12,
        .server_megabits_per_second = 200,
        .route_count = 5000,
        .loader_count = 256,
        .duration_seconds = 40}},
      {"bulk-load-small",
       {.server_count = 3,
        .server_megabits_per_second = 200,
        .route_count = 5000,
        .loader_count = 256}},
  };
}

}  // namespace rpstore::fleet_model
