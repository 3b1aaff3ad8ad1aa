#include "custody/coverage_checker.hpp"

namespace ridgecast::custody {
namespace {

constexpr Duration kCoverageQueryInterval = 25ms;
constexpr unsigned kCoverageQueryBurstCount = 1000;
/// Allows four attempts for each pole.
constexpr Duration kCoverageAnswerTimeout = 1500ms;
/// A little more than the time in which an inventory sends one query.
constexpr Duration kCoverageTimePerPole = 3ms;
/// The wait after a check that poles did not answer doubles from the first to the second.
constexpr Duration kMinCoverageBackoff = 500ms;
constexpr Duration kMaxCoverageBackoff = 30s;

}  // namespace

CoverageChecker::CoverageChecker(Environment& environment, const PoleRoster& roster,
                                 InventoryStarter start_inventory)
    : environment_(environment),
      roster_(roster),
      start_inventory_(std::move(start_inventory)),
      query_budget_(kCoverageQueryInterval, kCoverageQueryBurstCount),
      start_timer_(environment.scheduler, [this] { start_check(); }) {}

std::optional<Coverage> CoverageChecker::poll_coverage(TimePoint since) {
  if (covered_at_ >= since) return coverage_;
  if (!std::exchange(is_check_pending_, true)) {
    // A crowd asks for one missing name at all poles at once. The delay lets the first checks
    // exhaust the budget of the others.
    const Duration max_delay = kCoverageTimePerPole * roster_.count_poles().known_pole_count;
    start_timer_.start_after(environment_.random.draw_duration(0s, max_delay));
  }
  return std::nullopt;
}

void CoverageChecker::charge_budget(std::uint32_t nonce) {
  if (std::find(charged_nonces_.begin(), charged_nonces_.end(), nonce) != charged_nonces_.end())
    return;
  charged_nonces_.push_back(nonce);
  const TimePoint now = environment_.now();
  if (-query_budget_.get_token_count(now) < kCoverageQueryBurstCount) {
    query_budget_.consume_tokens(roster_.count_poles().known_pole_count, now);
  } else if (inventory_) {
    finish_check(Coverage::partial);
  }
}

void CoverageChecker::start_check() {
  started_at_ = environment_.now();
  if (started_at_ < backoff_end_ || query_budget_.get_token_count(started_at_) <= 0) {
    environment_.counters.increment("drop.coverage_check_quota");
    return finish_check(Coverage::partial);
  }
  const std::size_t reachable_count = roster_.list_reachable_poles().size();
  if (reachable_count + kCustodyCopyCount <= roster_.count_poles().issued_pole_count)
    return finish_check(Coverage::partial);
  query_budget_.consume_tokens(reachable_count, started_at_);
  inventory_ = start_inventory_(
      kCoverageAnswerTimeout + kCoverageTimePerPole * static_cast<int>(reachable_count),
      [this](const Result<Inventory>& inventory) {
        const bool is_current = inventory->is_directory_current();
        backoff_ =
            is_current ? 0s : std::clamp(2 * backoff_, kMinCoverageBackoff, kMaxCoverageBackoff);
        backoff_end_ = environment_.now() + backoff_;
        if (!is_current) return finish_check(Coverage::partial);
        finish_check(inventory->unseen_pole_count == 0 ? Coverage::acknowledged
                                                       : Coverage::acknowledged_by_seen_poles);
      });
}

void CoverageChecker::finish_check(Coverage coverage) {
  coverage_ = coverage;
  covered_at_ = started_at_;
  is_check_pending_ = false;
  inventory_.reset();
}

}  // namespace ridgecast::custody
