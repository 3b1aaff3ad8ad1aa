#pragma once

#include <boost/container/flat_map.hpp>

#include "testbed/history/event.hpp"
#include "testbed/radio/link_loss.hpp"

namespace ridgecast::testbed {

// Rule 9.
inline constexpr RadioTime kHandshakeTime = 128us;
inline constexpr RadioTime kFailedHandshakeTime = 102us;

/// The cost and the outcomes of a set of transmission attempts.
struct AirtimeUsage {
  /// Each frame has an equal share of its transmission's handshake, preamble and acknowledgement.
  RadioTime airtime{};
  RadioTime retry_airtime{};
  std::uint64_t byte_count = 0;
  std::uint64_t frame_count = 0;
  std::uint64_t retry_count = 0;
  /// A transmission is counted with its first frame.
  std::uint64_t transmission_count = 0;
  std::uint64_t failed_handshake_count = 0;
  /// A broadcast has one outcome for each radio in range.
  std::array<std::uint64_t, kFrameOutcomeCount> outcome_counts{};
  /// The serialization time of unicast frames.
  std::array<RadioTime, kFrameOutcomeCount> outcome_times{};

  void add_outcome(FrameOutcome outcome, RadioTime frame_time = {}) {
    ++outcome_counts[static_cast<std::size_t>(outcome)];
    outcome_times[static_cast<std::size_t>(outcome)] += frame_time;
  }
  std::uint64_t get_outcome_count(FrameOutcome outcome) const {
    return outcome_counts[static_cast<std::size_t>(outcome)];
  }
  AirtimeUsage& operator+=(const AirtimeUsage& other);
};

/// Accumulates the AirtimeAccount of one radio, or of a pole and its stations.
class AirtimeAccountant {
 public:
  void add_usage(bool is_broadcast, FrameKind kind, const AirtimeUsage& usage);
  /// Returns nothing if no usage was added.
  std::optional<AirtimeAccount> build_account(unsigned channel) const;

 private:
  struct Use {
    AirtimeUsage unicast;
    RadioTime broadcast_airtime{};
  };

  std::vector<Use> uses_;
};

/// Where the airtime of a run went.
class AirtimeLedger {
 public:
  struct Category {
    bool is_access = false;
    bool is_broadcast = false;
    FrameKind kind;

    auto operator<=>(const Category&) const = default;
  };

  void add_usage(Category category, const AirtimeUsage& usage) { usages_[category] += usage; }
  void add_ledger(const AirtimeLedger& other);
  /// Returns a header and one row for each category.
  std::string format_csv() const;

 private:
  boost::container::flat_map<Category, AirtimeUsage> usages_;
};

}  // namespace ridgecast::testbed
