#pragma once

#include "testbed/radio/site_network.hpp"
#include "testbed/radio/station_command.hpp"

namespace ridgecast::testbed {

/// A SiteNetwork that tests drive with raw frames. Edit `plan`, then call start_network().
class TestSite : public NotificationSink {
 public:
  static constexpr std::uint32_t kPayloadSize = 1400;

  /// Creates lossless poles on the x axis.
  explicit TestSite(const std::vector<double>& pole_offsets) {
    plan.settings.backbone.loss = plan.settings.access.loss = {.min = 0, .max = 0};
    for (const double x : pole_offsets) add_node(DeviceRole::relay, {{0s, {x, 0}}});
    plan.pole_count = plan.nodes.size();
  }

  NodeIndex add_node(DeviceRole role, Trajectory trajectory) {
    plan.nodes.push_back({.role = role, .trajectory = std::move(trajectory)});
    return plan.nodes.size() - 1;
  }

  void start_network() {
    network.emplace(plan);
    received_counts.resize(plan.nodes.size());
    captured_counts.resize(plan.nodes.size());
    queue_depths.resize(plan.nodes.size());
  }

  /// Lets every radio's initial countdown end, so that the next frame starts at once.
  void start_idle_network() {
    start_network();
    run_for(1ms);
  }

  /// Queues `count` frames whose wire size is `size`, at the current time.
  void send_frames(NodeIndex sender, NodeIndex destination, std::size_t count = 1, FaceId face = 0,
                   std::uint32_t size = kPayloadSize) {
    Submission submission{now, sender, face};
    for (std::size_t index = 0; index < count; ++index) {
      submission.frames.push_back(
          {std::make_unique<Frame>(Frame{{}, payload}), destination, size, {}, category});
    }
    queue_depths[sender] += count;
    submit_frames(submission);
  }

  void send_command(NodeIndex pole, NodeIndex station, const StationCommand& command) {
    Submission submission{now, pole, 1};
    submission.frames.push_back(create_model_frame(station, encode_station_command(command)));
    submit_frames(submission);
  }

  void submit_frames(Submission& submission) {
    network->get_medium(get_port(submission.node, submission.face).medium_index)
        .run_until(now, {&submission, 1}, *this);
  }

  void run_for(Duration duration) {
    for (const Duration end = now + duration; now < end;) {
      now = std::min(end, network->get_next_refresh_time());
      for (std::size_t index = 0; index < network->get_medium_count(); ++index) {
        network->get_medium(index).run_until(now, {}, *this);
      }
      if (now == network->get_next_refresh_time()) network->refresh_radios(*this, history);
    }
  }

  const Port& get_port(NodeIndex node, FaceId face = 0) const {
    return *network->get_ports(node)[face];
  }

  template <typename Data>
  std::vector<Data> list_events(NodeIndex node) const {
    std::vector<Data> selected;
    for (const Event& event : history.events) {
      const auto* data = std::get_if<Data>(&event.data);
      if (data != nullptr && event.node == node) selected.push_back(*data);
    }
    return selected;
  }

  /// Available after `plan.settings.duration`.
  AirtimeCosts get_base_costs(NodeIndex node) const {
    return list_events<AirtimeAccount>(node).at(0).uses.at(0);
  }

  void add_notification(Notification&& notification) override {
    queue_depths[notification.node] -= notification.drained.count;
    if (notification.type == Notification::Type::retuned) retune_times.push_back(notification.time);
    if (notification.type > Notification::Type::retuned) station_events.push_back(notification);
    if (!notification.frames || notification.type == Notification::Type::beacon_reported) return;
    if (notification.type == Notification::Type::frames_captured) {
      notification.visit_frames([&](const ModelFrame&) { ++captured_counts[notification.node]; });
      return captures.push_back(std::move(notification));
    }
    received_counts[notification.node] += notification.frames->size();
    receptions.push_back(std::move(notification));
  }

  SitePlan plan;
  std::optional<SiteNetwork> network;
  Duration now{};
  Buffer payload{to_bytes("payload")};
  AccessCategory category = AccessCategory::best_effort;
  EventBuffer history;
  std::vector<Notification> receptions;
  std::vector<Notification> station_events;
  std::vector<Duration> retune_times;
  std::vector<std::size_t> received_counts;
  std::vector<Notification> captures;
  std::vector<std::size_t> captured_counts;
  std::vector<std::size_t> queue_depths;
};

}  // namespace ridgecast::testbed
