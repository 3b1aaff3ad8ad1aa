#include "testbed/browser/page.hpp"

#include <utility>

#include "control/json.hpp"

namespace ridgecast::testbed {
namespace {

/// FIRST_OFFER_DELAY_MS of the shipped page, in web/src/copies/copy_sharing.ts.
constexpr Duration kFirstOfferDelay = 3s;

player::Milliseconds to_milliseconds(TimePoint time) {
  return to_seconds(time.time_since_epoch()) * 1000;
}

}  // namespace

class Page::SessionHandle final : public Operation {
 public:
  explicit SessionHandle(Page& page) : page_(page) {}
  ~SessionHandle() override {
    page_.session_.reset();
    page_.policy_.stop_watching(page_.now());
    page_.loader_.set_watching(false);
    page_.timer_.start_after(0s);
  }

 private:
  Page& page_;
};

Page::Page(HttpHost& host, TimePoint open_at, std::size_t store_bytes,
           AnnouncementHandler on_announcements)
    : host_(host),
      on_announcements_(std::move(on_announcements)),
      loader_(host, open_at,
              [this] {
                is_loaded_ = true;
                run_policy();
              }),
      channel_(host, {.on_opened = [this] { on_opened(); },
                      .on_closed =
                          [this] {
                            policy_.on_connection_closed();
                            run_policy();
                          },
                      .on_attempt_failed = [this] { policy_.on_attempt_failed(); },
                      .on_probe_answered =
                          [this] {
                            policy_.on_probe_answered();
                            run_policy();
                          },
                      .on_part =
                          [this] {
                            policy_.on_part(now());
                            run_policy();
                          },
                      .on_message = std::bind_front(&Page::on_message, this)}),
      store_(store_bytes),
      is_sharing_(store_bytes > 0),
      timer_(host.get_scheduler(), [this] { run_policy(); }) {}

OperationHandle Page::start_session(const ndn::Name& name, PageObserver& observer) {
  session_.emplace(Session{name, observer});
  policy_.start_watching(now(), player::kDefaultSegment);
  session_names_[policy_.get_meter().get_current_number() % session_names_.size()] = name;
  loader_.set_watching(true);
  timer_.start_after(0s);
  return std::make_unique<SessionHandle>(*this);
}

player::Milliseconds Page::now() const { return to_milliseconds(host_.now()); }

void Page::run_policy() {
  using player::Action;
  while (is_loaded_) {
    const MessageBody* copy = find_next_copy();
    switch (const Action action = policy_.poll_action(now(), copy != nullptr)) {
      case Action::none:
        return timer_.start_after(
            from_seconds(std::min(policy_.get_timeout() - now(), 60e3) / 1000) + 1us);
      case Action::open_connection:
        channel_.open_connection();
        break;
      case Action::send_probe:
        channel_.send_probe();
        break;
      case Action::cancel_connection:
        channel_.cancel_connection();
        break;
      case Action::close_connection:
        channel_.close_connection();
        break;
      case Action::send_status:
      case Action::send_subscription:
        send_status(action == Action::send_subscription);
        break;
      case Action::start_playback: {
        const auto held_segments = std::exchange(session_->held_segments, std::nullopt);
        for (const auto& release_segment : *held_segments) release_segment();
        break;
      }
      case Action::load_copy:
        buffer_segment(policy_.get_status(now()).next_segment,
                       copy != nullptr ? *copy : session_->fallback, false, host_.now());
        break;
    }
  }
}

const MessageBody* Page::find_next_copy() const {
  const int segment = policy_.get_status(now()).next_segment;
  if (!session_ || !session_->stream || segment == player::kDefaultSegment) return nullptr;
  return store_.find_body({session_->stream->id, static_cast<SegmentNumber>(segment)});
}

void Page::send_status(bool has_subscription) {
  gateway::PageMessage message{policy_.get_status(now())};
  player::SessionMeter& meter = policy_.get_meter();
  message.session = meter.get_outcome(meter.get_current_number(), now());
  for (int number = meter.take_ended_number(); number >= 0; number = meter.take_ended_number()) {
    message.ended_sessions.push_back(
        {session_names_[number % session_names_.size()], meter.get_outcome(number, now())});
  }
  if (has_subscription && session_)
    message.subscription = create_subscription(message.status.next_segment);
  if (std::exchange(is_first_message_, false)) message.catalog_tag = catalog_tag_;
  channel_.send_message({MessageKind::text, encode_page_message(message)});
}

gateway::Subscription Page::create_subscription(int next_segment) const {
  gateway::Subscription subscription{.name = session_->name,
                                     .received_layer_count = session_->received_layer_count,
                                     .accepts_thinned = true,
                                     .accepts_fallback = true,
                                     .has_played_parts = session_->has_played_parts};
  if (session_->stream && next_segment != player::kDefaultSegment) {
    // As in the shipped page, another version applies only from its first segment.
    const StreamPtr& buffered = session_->buffered_stream;
    const Stream& stream =
        buffered && buffered->id != session_->stream->id ? *buffered : *session_->stream;
    subscription.name = stream.versioned_name;
    subscription.revision = stream.revision;
    subscription.has_played_live = session_->has_played_live;
  }
  if (const auto id = stream_ids_.find(session_->name); id != stream_ids_.end())
    subscription.copies = store_.describe_copies(id->second, std::max(next_segment, 0));
  return subscription;
}

void Page::on_opened() {
  policy_.on_connection_opened(now());
  is_first_message_ = true;
  if (is_sharing_) {
    copy_server_.emplace(
        host_.node.get_environment(), store_, NodeConfig().sharing_kbps,
        [this](const sharing::Message& message) {
          const Bytes bytes = sharing::encode_message(message);
          channel_.send_message({MessageKind::copy_message, {bytes.begin(), bytes.end()}});
        });
    const player::ViewerState state = policy_.get_status(now()).state;
    const bool is_prompt = state != player::ViewerState::playing &&
                           state != player::ViewerState::stalled && !store_.list_copies().empty();
    copy_server_->start_offers(is_prompt ? std::optional(kFirstOfferDelay) : std::nullopt);
  }
  run_policy();
}

void Page::on_message(Message message, TimePoint started_at) {
  policy_.on_message(now());
  if (message.kind == MessageKind::copy_message) {
    copy_server_->on_pole_message(Bytes(message.text.begin(), message.text.end()));
  } else if (message.kind != MessageKind::init_segment) {
    on_text(Json::parse(message.text), message.body, started_at);
  } else if (session_ && session_->stream && session_->stream->kind == StreamKind::clip) {
    store_.save_body({session_->stream->id, sharing::kRecordSegment}, message.body);
  }
  run_policy();
}

void Page::on_text(const Json& json, const MessageBody& body, TimePoint started_at) {
  const std::string type = json.at("type");
  if (type == "catalog") return on_catalog(json);
  if (type == "announcements" && on_announcements_) return on_announcements_(json.at(type));
  if (!session_ || json.value("request", -1) != policy_.get_status(now()).request_id) return;
  if (type == "stream") {
    const StreamPtr previous_stream = session_->stream;
    session_->stream = json.at("stream");
    session_->has_played_live |= session_->stream->is_running_feed();
    if (previous_stream && previous_stream->id != session_->stream->id)
      policy_.on_version_changed();
    stream_ids_[session_->name] = session_->stream->id;
  } else if (type == "end") {
    policy_.on_end();
  } else if (type == "error" && (json.at("code") == to_string(ErrorCode::over_capacity) ||
                                 json.at("code") == to_string(ErrorCode::congestion))) {
    policy_.on_refusal();
    session_->observer.on_viewer_refused();
  } else if (type == "segment" && json.contains("is_fallback")) {
    session_->fallback = body;
    policy_.on_fallback(json.at("number"));
  } else if (type == "segment") {
    policy_.set_radio_idle(json.contains("is_radio_idle"));
    const SegmentKey key{session_->stream->id, json.at("number")};
    const MessageBody* source = json.at("size") == 0 ? store_.find_body(key) : &body;
    // The copy has been evicted since the subscription listed it.
    if (source == nullptr) return policy_.on_copy_missing();
    const SegmentSlice slice = json.contains("quarters")
                                   ? SegmentSlice{json["quarters"][0], json["quarters"][1]}
                                   : SegmentSlice{};
    session_->has_played_parts |= !slice.is_whole();
    const player::SegmentTiming timing{json.at("number"), to_milliseconds(started_at),
                                       json.at("live_ms"), json.at("max_delay_ms"),
                                       static_cast<int>(slice.first_quarter)};
    if (source == &body && !policy_.try_accept_segment(now(), timing)) return;
    const Duration slow_time =
        timing.live_position > 0
            ? std::lround(player::compute_slow_start_time(now() - timing.header_received_at)) * 1ms
            : 0ms;
    const Duration hold_time = json.at("hold_ms").get<int>() * 1ms;
    const Duration start_offset = json.at("offset_ms").get<int>() * 1ms;
    buffer_segment(key.segment, *source, json.at("is_jump"), started_at + hold_time + slow_time,
                   {std::max(start_offset - slow_time, 0us), json.at("rate"), slice});
    if (source == &body && slice.is_whole() && !json.value("is_thinned", false))
      store_.save_body(key, body);
  }
}

void Page::on_catalog(const Json& json) {
  catalog_tag_ = json.at("tag");
  std::vector<std::string> ids;
  for (const char* section : {"stages", "replays"})
    for (const Json& stream : json.at(section).at("streams")) ids.push_back(stream.at("id"));
  loader_.set_catalog(std::move(ids));
}

void Page::buffer_segment(SegmentNumber number, const MessageBody& body, bool is_jump,
                          TimePoint start_time, SegmentPlayback playback) {
  policy_.on_segment(now(), static_cast<int>(number), is_jump, to_milliseconds(start_time),
                     1000 * to_seconds(playback.get_play_time()),
                     static_cast<int>(playback.slice.end_quarter));
  Session& session = *session_;
  session.received_layer_count = body.layer_count;
  session.buffered_stream = session.stream;
  if (!session.held_segments)
    return session.observer.on_segment_loaded(session.stream, number, body, playback);
  session.held_segments->emplace_back([&session, stream = session.stream, number, body, playback] {
    session.observer.on_segment_loaded(stream, number, body, playback);
  });
}

}  // namespace ridgecast::testbed
