#include "workload/history/linearizability.h"

#include <algorithm>
#include <functional>
#include <map>
#include <queue>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

namespace rpstore::history {
namespace {

constexpr std::size_t kMaxConfigurations = 500'000;

using IndexList = absl::InlinedVector<std::uint32_t, 6>;

struct Effect {
  ValueHash value{};
  bool is_insert = false;

  bool IsApplicable(ValueHash state) const {
    return !is_insert || state == ValueHash::kAbsent || state == value;
  }
  bool operator==(const Effect&) const = default;
};

// Started writes with an unknown outcome and the same effect are interchangeable.
struct OptionalWrites {
  Effect effect;
  std::uint32_t count = 0;
  std::vector<std::int64_t> deadline_ends_ns;  // Of those with `has_deadline`, ascending.
};

// The result of one linearization of the events so far.
struct Configuration {
  ValueHash state = ValueHash::kAbsent;
  IndexList pending;      // Started and not yet linearized, ascending.
  IndexList used_counts;  // Parallel to Search::optional_writes_.
};

struct ValueUsage {
  std::uint32_t write_count = 0;
  std::int64_t first_read_end_ns = kNeverNs;
};

// An insert that returned already_exists observed that the key holds some other value.
bool IsObservation(const KeyEvent& event) {
  return event.IsRead() || event.status == StatusCode::kAlreadyExists;
}

// Stands for any value of `value_class` that no read has returned.
ValueHash GetUnobservedValue(ValueClass value_class) {
  return ValueHash{static_cast<std::uint64_t>(ValueHash::kUnobserved) + value_class};
}

Effect GetEffect(const KeyEvent& write) {
  return {write.value, write.kind == OperationKind::kInsert};
}

// Requires equal states and equal pending writes.
bool Dominates(const Configuration& left, const Configuration& right) {
  return std::includes(right.pending.begin(), right.pending.end(), left.pending.begin(),
                       left.pending.end()) &&
         std::equal(left.used_counts.begin(), left.used_counts.end(), right.used_counts.begin(),
                    std::less_equal<>());
}

// A set of configurations in which none dominates another.
class Antichain {
 public:
  explicit Antichain(std::span<const KeyEvent> events) : events_(events) {}

  // Returns false if a member dominates `candidate`.
  bool Insert(const Configuration& candidate) {
    IndexList writes;
    for (const std::uint32_t index : candidate.pending) {
      if (!IsObservation(events_[index])) writes.push_back(index);
    }
    std::vector<Configuration>& comparable = members_[{candidate.state, writes}];
    for (const Configuration& member : comparable) {
      if (Dominates(member, candidate)) return false;
    }
    std::erase_if(comparable, [&](const auto& member) { return Dominates(candidate, member); });
    comparable.push_back(candidate);
    return true;
  }

  std::vector<Configuration> ListMembers() const {
    std::vector<Configuration> result;
    for (const auto& [key, comparable] : members_) {
      result.insert(result.end(), comparable.begin(), comparable.end());
    }
    return result;
  }

 private:
  std::span<const KeyEvent> events_;
  std::map<std::pair<ValueHash, IndexList>, std::vector<Configuration>> members_;
};

class Search {
 public:
  Search(std::span<const KeyEvent> events, std::int64_t clock_error_ns)
      : events_(events), clock_error_ns_(clock_error_ns) {
    for (const KeyEvent& event : events) {
      if (event.status == StatusCode::kOutcomeUnknown) usage_[event.value] = {};
      if (event.IsRead() || event.value_class == 0) continue;
      classes_[event.value] = event.value_class;
      classes_[GetUnobservedValue(event.value_class)] = event.value_class;
    }
    for (const KeyEvent& event : events) {
      const auto found = usage_.find(event.value);
      if (found == usage_.end()) continue;
      ValueUsage& usage = found->second;
      if (event.IsRead()) {
        usage.first_read_end_ns = std::min(usage.first_read_end_ns, event.end_ns);
      } else {
        ++usage.write_count;
      }
    }
  }

  std::optional<LinearizationFailure> Run() {
    std::uint32_t next = 0;
    while (next < events_.size() || !deadlines_.empty()) {
      if (next < events_.size() &&
          (deadlines_.empty() || events_[next].start_ns <= deadlines_.top().first)) {
        StartEvent(next++);
        continue;
      }
      const std::uint32_t index = deadlines_.top().second;
      deadlines_.pop();
      if (!CompleteEvent(index)) return LinearizationFailure{index, true};
      if (configurations_.empty()) return LinearizationFailure{index, false};
    }
    return std::nullopt;
  }

 private:
  bool IsSatisfied(const KeyEvent& observation, ValueHash state) const {
    if (!observation.IsRead()) return state != ValueHash::kAbsent && state != observation.value;
    if (observation.value_class != 0) {
      const auto entry = classes_.find(state);
      if (entry == classes_.end() || entry->second != observation.value_class)
        state = ValueHash::kAbsent;
    }
    return state == observation.value;
  }

  void StartEvent(std::uint32_t index) {
    const KeyEvent& event = events_[index];
    if (IsObservation(event) || event.status == StatusCode::kOk) {
      AddRequiredEvent(index, event.end_ns);
    } else if (event.status == StatusCode::kOutcomeUnknown) {
      const ValueUsage& usage = usage_.at(event.value);
      Effect effect = GetEffect(event);
      if (event.value != ValueHash::kAbsent && usage.write_count == 1) {
        // The only write of an observed value took effect before the first read of it ended.
        if (usage.first_read_end_ns != kNeverNs) {
          return AddRequiredEvent(index, usage.first_read_end_ns);
        }
        effect.value = GetUnobservedValue(event.value_class);
      }
      AddOptionalWrite(effect, event);
    }
  }

  void AddRequiredEvent(std::uint32_t index, std::int64_t end_ns) {
    deadlines_.emplace(end_ns + clock_error_ns_, index);
    for (Configuration& configuration : configurations_) {
      configuration.pending.push_back(index);
      LinearizeObservations(configuration);
    }
  }

  void AddOptionalWrite(Effect effect, const KeyEvent& event) {
    auto writes = std::ranges::find(optional_writes_, effect, &OptionalWrites::effect);
    if (writes == optional_writes_.end()) {
      writes = optional_writes_.insert(writes, {effect});
      for (Configuration& configuration : configurations_) configuration.used_counts.push_back(0);
    }
    ++writes->count;
    std::vector<std::int64_t>& ends_ns = writes->deadline_ends_ns;
    if (event.has_deadline)
      ends_ns.insert(std::ranges::upper_bound(ends_ns, event.end_ns), event.end_ns);
  }

  // Counts as used the optional writes that cannot follow `write`. Those that were used are taken
  // to be the first to end, which may miss a violation but never invents one.
  void ExpireOptionalWrites(Configuration& configuration, const KeyEvent& write) const {
    for (std::size_t position = 0; position < optional_writes_.size(); ++position) {
      const std::vector<std::int64_t>& ends_ns = optional_writes_[position].deadline_ends_ns;
      const auto expired_count = static_cast<std::uint32_t>(
          std::ranges::lower_bound(ends_ns, write.start_ns - clock_error_ns_) - ends_ns.begin());
      std::uint32_t& used_count = configuration.used_counts[position];
      used_count = std::max(used_count, expired_count);
    }
  }

  // Returns whether an event that must precede event `index` is still pending.
  bool HasPendingPredecessor(const Configuration& configuration, std::uint32_t index) const {
    const KeyEvent& event = events_[index];
    return std::any_of(configuration.pending.begin(), configuration.pending.end(),
                       [&](std::uint32_t other_index) {
                         const KeyEvent& other = events_[other_index];
                         if (other.status == StatusCode::kOutcomeUnknown) {
                           return other.has_deadline && !IsObservation(event) &&
                                  other.end_ns + clock_error_ns_ < event.start_ns;
                         }
                         return other.clock == event.clock && other.end_ns < event.start_ns;
                       });
  }

  // An observation does not change the state, so linearizing it at the first opportunity loses no
  // solution.
  void LinearizeObservations(Configuration& configuration) const {
    IndexList& pending = configuration.pending;
    for (auto* position = pending.begin(); position != pending.end();) {
      const KeyEvent& event = events_[*position];
      const bool is_ready = IsObservation(event) && IsSatisfied(event, configuration.state) &&
                            !HasPendingPredecessor(configuration, *position);
      position = is_ready ? pending.erase(position) : position + 1;
    }
  }

  std::vector<Configuration> ListSuccessors(const Configuration& current) const {
    std::vector<Configuration> successors;
    for (std::size_t position = 0; position < current.pending.size(); ++position) {
      const KeyEvent& event = events_[current.pending[position]];
      if (IsObservation(event) || !GetEffect(event).IsApplicable(current.state) ||
          HasPendingPredecessor(current, current.pending[position])) {
        continue;
      }
      Configuration& successor = successors.emplace_back(current);
      successor.pending.erase(successor.pending.begin() + position);
      successor.state = event.value;
      ExpireOptionalWrites(successor, event);
    }
    for (std::size_t position = 0; position < optional_writes_.size(); ++position) {
      const auto& [effect, count, deadline_ends_ns] = optional_writes_[position];
      if (current.used_counts[position] == count || !effect.IsApplicable(current.state)) continue;
      Configuration& successor = successors.emplace_back(current);
      ++successor.used_counts[position];
      successor.state = effect.value;
    }
    for (Configuration& successor : successors) LinearizeObservations(successor);
    return successors;
  }

  // Extends every configuration until it includes event `index`. Returns false at the search limit.
  bool CompleteEvent(std::uint32_t index) {
    const auto is_pending = [index](const Configuration& configuration) {
      return std::binary_search(configuration.pending.begin(), configuration.pending.end(), index);
    };
    if (std::none_of(configurations_.begin(), configurations_.end(), is_pending)) return true;
    Antichain visited(events_);
    Antichain completed(events_);
    std::vector<Configuration> queue = std::move(configurations_);
    for (std::size_t position = 0; position < queue.size(); ++position) {
      if (queue.size() > kMaxConfigurations) return false;
      if (!is_pending(queue[position])) {
        completed.Insert(queue[position]);
        continue;
      }
      for (Configuration& successor : ListSuccessors(queue[position])) {
        if (visited.Insert(successor)) queue.push_back(std::move(successor));
      }
    }
    configurations_ = completed.ListMembers();
    return true;
  }

  using Deadline = std::pair<std::int64_t, std::uint32_t>;

  std::span<const KeyEvent> events_;
  std::int64_t clock_error_ns_;
  absl::flat_hash_map<ValueHash, ValueUsage> usage_;    // Of the values of unknown outcomes.
  absl::flat_hash_map<ValueHash, ValueClass> classes_;  // Those other than 0.
  std::vector<OptionalWrites> optional_writes_;
  std::vector<Configuration> configurations_{1};
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
};

}  // namespace

std::optional<LinearizationFailure> FindLinearizationFailure(std::span<const KeyEvent> events,
                                                             std::int64_t clock_error_ns) {
  return Search(events, clock_error_ns).Run();
}

}  // namespace rpstore::history
