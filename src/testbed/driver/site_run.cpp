#include "testbed/driver/site_run.hpp"

#include "testbed/history/text_file.hpp"
#include "testbed/workload/reply_frame.hpp"

namespace ridgecast::testbed {
namespace {

/// A plain packet's layer is the name component that follows its segment number.
std::uint8_t find_packet_layer(const Frame& frame) {
  ByteReader components(find_segment_packet_name(frame));
  while (components.has_more()) {
    if (components.read_element().type != ndn::component_type::kSequenceNumber) continue;
    const std::string_view text = to_string_view(components.read_element().value);
    const unsigned layer = text.size() == 1 ? text[0] - '0' : 0;
    return layer < kMaxMediaLayerCount ? layer : 0;
  }
  return 0;
}

}  // namespace

SiteRun::SiteRun(const SitePlan& plan, const RunOptions& options)
    : options_(options),
      history_file_(create_history(options.output_directory, plan) / "events.jsonl"),
      network_(plan),
      auditor_(plan),
      director_(plan, *this, events_, options.is_audit_enabled) {}

Duration SiteRun::get_next_control_time() const {
  return std::min(network_.get_next_refresh_time(), director_.get_next_action_time());
}

void SiteRun::run_control_step(std::vector<Event> events, NotificationSink& notifications) {
  const Duration time = get_next_control_time();
  for (Event& event : events) {
    if (RunDirector::is_observed(event)) director_.observe_event(event);
    events_.record_event(std::move(event));
  }
  for (std::size_t index = 0; index < network_.get_medium_count(); ++index) {
    audit_traced_frames(auditor_, network_.get_medium(index).take_traced_frames(), events_);
  }
  // Radios change channel first, because the director's actions can make nodes submit frames.
  if (time == network_.get_next_refresh_time()) {
    EventBuffer radio_events;
    network_.refresh_radios(notifications, radio_events);
    amend_radio_events(time, radio_events.events);
    move_elements(radio_events.events, events_.events);
    options_.on_progress(time);
  }
  if (time == director_.get_next_action_time()) director_.advance_to(time);
  if (!history_write_.valid() || history_write_.wait_for(0s) == std::future_status::ready) {
    start_history_write();
  }
}

void SiteRun::start_history_write() {
  if (history_write_.valid()) history_write_.get();
  history_write_ =
      std::async(std::launch::async, [this, events = std::exchange(events_.events, {})]() mutable {
        for (Event& event : events) history_file_.record_event(std::move(event));
        history_file_.flush_events();
      });
}

void SiteRun::finish_run(RunOutcome outcome, AirtimeLedger other_airtime) {
  auditor_.finish_run(events_);
  start_history_write();
  history_write_.get();
  other_airtime.add_ledger(network_.sum_ledgers());
  write_text_file(options_.output_directory / "airtime.csv", other_airtime.format_csv());
  outcome.event_count = history_file_.get_event_count();
  outcome.strategy = options_.strategy;
  outcome.wall_time = std::chrono::round<Duration>(std::chrono::steady_clock::now() - start_time_);
  write_outcome(options_.output_directory, outcome);
}

ModelFrame create_audited_frame(TrafficAuditor& auditor, const Port& sender, Duration time,
                                NodeIndex destination, Frame&& frame, AccessCategory category,
                                EventSink& sink) {
  ModelFrame created = create_model_frame(destination, std::move(frame), category);
  const bool is_uplink = sender.device.properties.is_point_to_point;
  if (created.is_management || (created.kind.is_tcp() && !is_uplink)) return created;
  if (created.kind.first_message == MessageType{}) {
    created.kind.layer = find_packet_layer(*created.contents);
  }
  created.is_traced = is_uplink || find_sampled_reply(*created.contents);
  if (!created.is_traced) auditor.on_frame_sent({time, sender.node}, *created.contents, sink);
  return created;
}

void audit_traced_frames(TrafficAuditor& auditor, const std::vector<TracedFrame>& frames,
                         EventSink& sink) {
  for (const TracedFrame& traced : frames) {
    FrameTransmission transmission{traced.time, traced.sender, std::nullopt, traced.is_uplink};
    if (traced.destination != kAllNodes) transmission.destination = traced.destination;
    auditor.on_frame_sent(transmission, traced.frame, sink);
  }
}

void audit_reception(TrafficAuditor& auditor, const Notification& notification, EventSink& sink) {
  notification.visit_frames([&](const ModelFrame& frame) {
    if (!frame.is_traced || frame.is_altered) return;
    auditor.on_frame_delivered(notification.time, notification.sender, notification.node,
                               *frame.contents, sink);
  });
}

}  // namespace ridgecast::testbed
