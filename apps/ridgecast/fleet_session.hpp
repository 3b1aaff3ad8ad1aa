#pragma once

#include "control/client.hpp"
#include "control/json.hpp"
#include "daemon/release_config.hpp"
#include "fleet/order.hpp"

namespace ridgecast::cli {

/// One line of `ridgecast fleet status`.
struct FleetPole {
  NodeId id{};
  std::string label;
  /// A telemetry::ReleaseState, "silent", or "waiting" until a report on the newest order arrives.
  std::string state;
  std::string version;
  std::optional<std::uint32_t> running_release;
  unsigned download_percent = 0;
  std::string error;

  bool has_route = false;
  std::uint32_t order_sequence = 0;
  std::size_t viewer_count = 0;
  std::vector<NodeId> neighbors;

  /// A silent pole that has a route may have refused a release, and will not catch up.
  bool is_unreported() const { return state == "silent" && has_route; }
  bool is_busy() const {
    return state == "waiting" || state == "downloading" || state == "switching" || is_unreported();
  }
  /// It makes no progress unless another node does.
  bool is_blocked() const { return (state == "downloading" && !error.empty()) || is_unreported(); }
};

/// The operator's view of all poles through one node, which may itself restart meanwhile.
class FleetSession {
 public:
  /// Waits for a report from each reachable pole, and for the newest order that any of them has.
  explicit FleetSession(std::filesystem::path socket_path);

  const fleet::Order& get_order() const { return order_; }
  const std::vector<FleetPole>& get_poles() const { return poles_; }
  std::size_t count_poles(std::string_view state) const;

  /// Returns nothing if the node cannot get `release`'s configuration from its neighbours.
  std::optional<ReleaseConfig> fetch_config(const fleet::Release& release) const;

  /// From now on, wait_for_poles() throws if another command replaces the order. It throws at once
  /// if that has happened while the first reports were collected.
  void require_same_order();
  /// From now on, wait_for_poles() throws if another command replaces the newest release.
  void require_same_release() { order_policy_ = OrderPolicy::same_release; }
  /// Gives `order` the next sequence.
  void submit_order(fleet::Order order, const Identity& site);
  void submit_file(ByteSpan contents, const Identity& site);
  /// Shows `activity` until `is_done` holds for every pole, or `timeout` passes. With no `timeout`,
  /// it also returns once the remaining poles have stopped making progress.
  void wait_for_poles(std::string_view activity,
                      const std::function<bool(const FleetPole&)>& is_done,
                      Duration timeout = Duration::max());

  Json to_json() const;
  /// Returns a table of the poles for which `is_listed` holds or that have an error, and the count
  /// for each state.
  std::string format_poles(const std::function<bool(const FleetPole&)>& is_listed) const;

 private:
  enum class OrderPolicy { any_order, same_release, same_order };

  void refresh_poles();
  void check_order(const fleet::Order& expected_order) const;
  [[noreturn]] void throw_order_replaced() const;
  FleetPole parse_pole(const Json& json) const;

  std::filesystem::path socket_path_;
  TimePoint started_at_;
  fleet::Order order_;
  OrderPolicy order_policy_ = OrderPolicy::any_order;
  /// The highest sequence of which the node or a report told at the start.
  std::uint32_t initial_sequence_ = 0;
  std::vector<FleetPole> poles_;
  std::string write_error_;
  bool has_submitted_file_ = false;
};

}  // namespace ridgecast::cli
