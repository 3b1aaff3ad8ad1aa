#include "fleet_session.hpp"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "control/message.hpp"
#include "progress.hpp"
#include "runtime/event_loop.hpp"
#include "text_format.hpp"

namespace ridgecast::cli {
namespace {

/// Within this time, the first reports tell a node that is catching up about the site's order.
constexpr Duration kFirstReportTime = 2s;
/// Two of a neighbour's advertisements, and the transfer.
constexpr Duration kConfigFetchTimeout = 45s;
/// How long poles may make no progress: if all say that they have no source, two of a neighbour's
/// advertisements; otherwise much longer, because a transfer yields to video.
constexpr Duration kBlockedTimeout = 32s;
constexpr Duration kStallTimeout = 10min;
/// Two rounds of reports take this long for each pole.
constexpr Duration kReportTimePerPole = 400ms;

}  // namespace

FleetSession::FleetSession(std::filesystem::path socket_path)
    : socket_path_(std::move(socket_path)), started_at_(EventLoop::read_clock()) {
  control::Client client(socket_path_);
  if (client.get_status().at("id").is_null())
    throw_invalid_input("this ridgecastd runs as a phone; connect to a pole or a publisher");
  client.wait_until_ready();
  wait_for_poles("Collecting reports", [](const auto& pole) { return pole.state != "waiting"; });
}

std::size_t FleetSession::count_poles(std::string_view state) const {
  return std::ranges::count(poles_, state, &FleetPole::state);
}

std::optional<ReleaseConfig> FleetSession::fetch_config(const fleet::Release& release) const {
  const fleet::FileId file = release.config;
  if (file.size == 0) return ReleaseConfig();
  control::Client client(socket_path_);
  const TimePoint start = EventLoop::read_clock();
  for (Progress progress; EventLoop::read_clock() < start + kConfigFetchTimeout;) {
    control::Message reply;
    try {
      reply = client.call_method("get_fleet_config", {{"digest", file.digest}, {"size", file.size}},
                                 {});
    } catch (const Failure& failure) {
      if (failure.get_code() != ErrorCode::invalid_input) throw;
      break;  // An older daemon lacks the method.
    }
    if (!reply.attachments.empty())
      return ReleaseConfig::split_parts(to_string_view(reply.attachments[0]));
    std::this_thread::sleep_for(50ms);
    if (EventLoop::read_clock() > start + 1s)
      progress.show_text(fmt::format("Fetching the configuration of release {}", release.number));
  }
  return std::nullopt;
}

void FleetSession::require_same_order() {
  if (order_.sequence > initial_sequence_) throw_order_replaced();
  order_policy_ = OrderPolicy::same_order;
}

void FleetSession::check_order(const fleet::Order& expected_order) const {
  if ((order_policy_ == OrderPolicy::same_order && order_ != expected_order) ||
      (order_policy_ == OrderPolicy::same_release && order_.newest != expected_order.newest))
    throw_order_replaced();
}

void FleetSession::throw_order_replaced() const {
  throw Failure(
      ErrorCode::not_ready,
      fmt::format("another 'ridgecast fleet' command has sent an order, so this one stops; "
                  "the active release is now {} and the newest {}",
                  order_.active.number, order_.newest.number));
}

void FleetSession::submit_order(fleet::Order order, const Identity& site) {
  order.sequence = order_.sequence + 1;
  order.service_change_release = order_.may_change_services && order_.active == order_.newest
                                     ? order_.active.number
                                     : order_.service_change_release;
  control::Client(socket_path_)
      .call_method("submit_fleet_order", Json::object(), sign_order(order, site));
  order_ = std::move(order);
}

void FleetSession::submit_file(ByteSpan contents, const Identity& site) {
  control::Client client(socket_path_);
  Progress progress;
  const fleet::FileId file = fleet::compute_file_id(contents);
  for (std::size_t block = 0; block < file.get_block_count(); ++block) {
    progress.show_fraction("Signing", block, file.get_block_count());
    Bytes packets;
    for (const Buffer& packet : sign_block(contents, file, block, site))
      ByteWriter(packets).write_bytes(packet);
    client.call_method("submit_fleet_block",
                       {{"digest", file.digest}, {"size", file.size}, {"block", block}}, packets);
  }
  has_submitted_file_ = true;
}

void FleetSession::wait_for_poles(std::string_view activity,
                                  const std::function<bool(const FleetPole&)>& is_done,
                                  Duration timeout) {
  const fleet::Order expected_order = order_;
  Progress progress;
  std::set<std::tuple<NodeId, std::string, unsigned>> seen_states;
  TimePoint progressed_at = EventLoop::read_clock();
  TimePoint unblocked_at = progressed_at;
  for (const TimePoint start = EventLoop::read_clock();; std::this_thread::sleep_for(500ms)) {
    const bool is_overdue = EventLoop::read_clock() - start > timeout;
    try {
      refresh_poles();
    } catch (const std::runtime_error&) {
      // Only the waits with a timeout restart poles.
      if (is_overdue || timeout == Duration::max()) throw;
      continue;
    }
    check_order(expected_order);
    if (has_submitted_file_ && !write_error_.empty())
      throw Failure(ErrorCode::storage_failure, "cannot store the release: " + write_error_);
    const std::size_t done_count = std::ranges::count_if(poles_, is_done);
    if (done_count == poles_.size() || is_overdue) return;
    bool are_all_blocked = true;
    for (const FleetPole& pole : poles_) {
      if (seen_states.emplace(pole.id, pole.state, pole.download_percent).second)
        progressed_at = EventLoop::read_clock();
      are_all_blocked &= is_done(pole) || pole.is_blocked();
    }
    if (!are_all_blocked) unblocked_at = EventLoop::read_clock();
    const TimePoint reported_at = EventLoop::read_clock() - kReportTimePerPole * std::ssize(poles_);
    if (timeout == Duration::max() &&
        (reported_at > std::max(progressed_at, unblocked_at) + kBlockedTimeout ||
         reported_at > progressed_at + kStallTimeout))
      return;
    std::string text = fmt::format("{}: {} of {} poles to go", activity, poles_.size() - done_count,
                                   poles_.size());
    unsigned min_percent = 100;
    for (const FleetPole& pole : poles_) {
      if (pole.state == "downloading") min_percent = std::min(min_percent, pole.download_percent);
    }
    if (min_percent < 100) text += fmt::format("; the slowest has {}%", min_percent);
    progress.show_text(text);
  }
}

Json FleetSession::to_json() const {
  Json poles = Json::array();
  for (const FleetPole& pole : poles_) {
    poles.push_back({{"id", pole.id},
                     {"label", pole.label},
                     {"state", pole.state},
                     {"version", pole.version},
                     {"running_release", pole.running_release},
                     {"download_percent", pole.download_percent},
                     {"error", pole.error}});
  }
  return {{"active_release", order_.active.number},
          {"newest_release", order_.newest.number},
          {"poles", poles}};
}

std::string FleetSession::format_poles(
    const std::function<bool(const FleetPole&)>& is_listed) const {
  TableRows rows{{"POLE", "VERSION", "RELEASE", "STATE", "DETAIL"}};
  std::map<std::string, std::size_t> state_counts;
  for (const FleetPole& pole : poles_) {
    ++state_counts[pole.state];
    if (!is_listed(pole) && pole.error.empty()) continue;
    rows.push_back({pole.label, pole.version,
                    pole.running_release ? std::to_string(*pole.running_release) : "", pole.state,
                    pole.state == "downloading"
                        ? fmt::format("{}%{}{}", pole.download_percent,
                                      pole.error.empty() ? "" : "; ", pole.error)
                        : pole.error});
  }
  std::string text = rows.size() > 1 ? format_table(rows) + "\n\n" : "";
  text += fmt::format("Active release {}, newest release {}. {} poles", order_.active.number,
                      order_.newest.number, poles_.size());
  for (const auto& [state, count] : state_counts) text += fmt::format(", {} {}", count, state);
  return text + '.';
}

void FleetSession::refresh_poles() {
  const control::Message reply =
      control::Client(socket_path_).call_method("get_fleet", Json::object(), {});
  const auto order = fleet::decode_order(Buffer(reply.attachments.at(0)));
  if (order && order->sequence >= order_.sequence) order_ = *order;
  // The orders of earlier versions do not list the releases before the active one.
  if (!order_.ancestry) order_.ancestry = fleet::Ancestry{order_.active.number};
  const bool is_at_start =
      initial_sequence_ == 0 || EventLoop::read_clock() < started_at_ + kFirstReportTime;
  if (is_at_start) initial_sequence_ = std::max(initial_sequence_, order_.sequence);
  write_error_ = reply.header.at("result").at("write_error");
  // A node that has restarted knows only the poles that it has heard from since.
  for (FleetPole& pole : poles_) {
    pole.state = "silent";
    pole.has_route = false;
  }
  for (const Json& json : reply.header.at("result").at("poles")) {
    FleetPole pole = parse_pole(json);
    if (is_at_start) initial_sequence_ = std::max(initial_sequence_, pole.order_sequence);
    const auto known = std::ranges::find(poles_, pole.id, &FleetPole::id);
    (known == poles_.end() ? poles_.emplace_back() : *known) = std::move(pole);
  }
  std::ranges::sort(poles_, [](const FleetPole& left, const FleetPole& right) {
    return strverscmp(left.label.c_str(), right.label.c_str()) < 0;
  });
}

FleetPole FleetSession::parse_pole(const Json& json) const {
  FleetPole pole{json.at("id"), json.at("label"), json.at("is_silent") ? "silent" : "waiting"};
  if (pole.label.empty()) pole.label = format_id(pole.id);
  pole.has_route = json.value("has_route", false);  // An older daemon omits it.
  if (pole.is_unreported()) pole.error = "it has a route, but sends no valid report";
  const Json& report = json.at("report");
  if (report.is_null() || pole.state == "silent" ||
      json.at("report_age").get<Duration>() > EventLoop::read_clock() - started_at_)
    return pole;
  const Json& release = report.at("release");
  pole.version = release.at("version");
  release.at("running_release").get_to(pole.running_release);
  pole.order_sequence = release.at("order_sequence");
  pole.viewer_count = report.at("viewer_count");
  for (const Json& link : report.at("links")) pole.neighbors.push_back(link.at("neighbor"));
  if (pole.order_sequence != order_.sequence) return pole;
  pole.state = release.at("state");
  pole.download_percent = release.at("download_percent");
  pole.error = release.at("error");
  return pole;
}

}  // namespace ridgecast::cli
