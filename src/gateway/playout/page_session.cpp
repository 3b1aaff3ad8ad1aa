#include "gateway/playout/page_session.hpp"

#include "content/naming.hpp"
#include "control/json.hpp"
#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {
namespace {

constexpr Duration kReachabilityCheckPeriod = 2s;
/// A quarter of a WebSocket's output queue, whose overflow resets the connection.
constexpr std::size_t kMaxAnnouncementsSize = 64 << 10;

/// A phone has no routes, so it cannot tell.
bool is_reachable(Node& node, NodeId destination) {
  const auto& identity = node.get_config().identity;
  return !identity || identity->get_id() == destination ||
         node.get_router().find_route(destination);
}

}  // namespace

PageSession::PageSession(PageService& service, PageLink& link,
                         const std::optional<cell::Client>& client)
    : service_(service),
      client_(service.context_.cell != nullptr ? client : std::nullopt),
      link_(link, service.context_.environment.scheduler,
            client_ ? service.context_.players.get_response_queue() : nullptr),
      message_budget_(kTuning.message_interval, kTuning.message_burst_count),
      pong_timer_(service.context_.environment.scheduler, [this] { send_pong(); }),
      catalog_timer_(service.context_.environment.scheduler, [this] { on_catalog_timer(); }),
      tracker_(service.context_.environment.scheduler, service.context_.directory,
               service.context_.cell, service.node_.get_audience(), client, pusher_) {
  service.sessions_.push_back(*this);
  link_.send_text(service.encode_announcements());
  catalog_timer_.start_after(kTuning.catalog_period);
  if (!service.check_timer_.is_running())
    service.check_timer_.start_after(kReachabilityCheckPeriod);
}

bool PageSession::admit_message(bool is_well_formed) {
  Environment& environment = service_.context_.environment;
  const bool has_budget = message_budget_.try_consume(environment.now());
  if (has_budget && is_well_formed) return true;
  environment.counters.increment(has_budget ? "drop.malformed_page_message"
                                            : "drop.page_message_rate");
  pusher_.reset();
  link_.abort_connection();
  return false;
}

void PageSession::on_text(std::string_view text) {
  const PageContext& context = service_.context_;
  const Result<PageMessage> message = decode_page_message(text);
  if (!admit_message(message.has_value())) return;
  // The phone is awake, so this costs no further wake-up.
  link_.flush_announcements();
  tracker_.on_message(*message);
  if (message->catalog_tag) catalog_tag_ = message->catalog_tag;
  const bool was_watching = pusher_.has_value();
  const bool was_inactive = !pusher_ || pusher_->is_inactive();
  update_subscription(*message);
  if (message->subscription) {
    watched_name_ = get_content_name(message->subscription->name);
    update_offer();
  }
  const bool is_inactive = !pusher_ || pusher_->is_inactive();
  const bool is_plain_ping = is_inactive && was_inactive && !message->subscription &&
                             !message->catalog_tag && was_watching == pusher_.has_value();
  const TimePoint now = context.environment.now();
  // A page that has begun to play has just heard from this pole.
  const bool has_begun_playing =
      std::exchange(state_, message->status.state) != player::ViewerState::playing &&
      state_ == player::ViewerState::playing && !message->subscription;
  const bool needs_answer = is_plain_ping
                                ? now >= asked_at_ + from_seconds(player::kIdleAnswerTime * 0.75e-3)
                                : !has_begun_playing;
  if (!send_catalog() && needs_answer) pong_timer_.start_no_later_than(now + kTuning.pong_delay);
  if (needs_answer) asked_at_ = now;
  if (!client_) return;
  context.cell->record_page(*client_, /*is_waiting=*/!is_inactive);
  if (message->status.silence_time > 0)
    context.cell->record_page_silence(*client_, from_milliseconds(message->status.silence_time));
  if (!was_watching && from_milliseconds(message->status.waited_time) > kSegmentDuration)
    context.cell->record_stalled_page(*client_);
  // A page that has just stopped watching is about to tap something else.
  if (is_inactive && was_inactive) context.cell->offer_move(*client_);
}

void PageSession::update_subscription(const PageMessage& message) {
  const player::PlayerStatus& status = message.status;
  if (status.state == player::ViewerState::idle) return pusher_.reset();
  if (pusher_ && pusher_->get_request_id() == status.request_id) {
    if (message.subscription) pusher_->update_subscription(*message.subscription);
    pusher_->update_status(status);
  } else if (message.subscription) {
    pusher_.emplace(service_.context_, link_, client_, *message.subscription, status);
  }
}

void PageSession::send_pong() {
  const bool has_answered =
      link_.get_outstanding_bytes() > 0 || (pusher_ && pusher_->get_send_time() >= asked_at_);
  if (!has_answered) link_.send_text(encode_pole_message(PongMessage{}));
}

void PageSession::send_announcements(const std::shared_ptr<const std::string>& message) {
  Duration max_delay = kTuning.max_announcement_wait;
  // No segment will take the message along, so such pages are woken at different times.
  if (!pusher_ || pusher_->is_inactive())
    max_delay = service_.context_.environment.random.draw_duration(0s, max_delay);
  link_.queue_announcements(message, max_delay);
}

void PageSession::update_offer() {
  const auto offer = pusher_ ? service_.offers_.request_offer(watched_name_) : nullptr;
  // A page shows an offer only with its feed, so it keeps it while it plays the replay.
  if (offer == sent_offer_ || (!offer && offered_feed_ != watched_name_)) return;
  sent_offer_ = offer;
  offered_feed_ = watched_name_;
  link_.queue_offer(offer ? offer : OfferFeed::get_end_message(), kTuning.max_announcement_wait);
}

bool PageSession::send_catalog() {
  const TimePoint now = service_.context_.environment.now();
  if (!catalog_tag_ || (pusher_ && now < catalog_sent_at_ + kTuning.catalog_period)) return false;
  const CatalogFeed::Catalog& catalog = service_.catalog_.get_catalog();
  if (catalog.tag.empty() || catalog.tag == catalog_tag_) return false;
  catalog_tag_ = catalog.tag;
  catalog_sent_at_ = now;
  link_.send_text(catalog.message);
  catalog_timer_.start_after(kTuning.catalog_period);
  return true;
}

void PageSession::on_catalog_timer() {
  catalog_timer_.start_after(kTuning.catalog_period);
  catalog_checked_at_ = service_.context_.environment.now();
  send_catalog();
}

PageService::PageService(Node& node, PlayerService& players,
                         std::optional<Duration> fixed_live_delay)
    : node_(node),
      context_{node.get_environment(),
               node.get_consumer(),
               node.get_directory(),
               node.get_transport(),
               node.get_inventory_service(),
               players,
               node.get_cell(),
               std::bind_front(is_reachable, std::ref(node)),
               [&node](NodeId origin) { return node.get_router().count_added_links(origin, {}); },
               fixed_live_delay},
      // The other pages get the change with their next message or timer, which spreads its airtime.
      catalog_(context_.environment.scheduler, node.get_directory(), node.get_transport(),
               context_.is_reachable,
               [this] {
                 for (PageSession& session : sessions_) {
                   if (session.catalog_tag_ == "" ||
                       context_.environment.now() <
                           std::max(session.catalog_sent_at_, session.catalog_checked_at_) + 1s)
                     session.send_catalog();
                 }
               }),
      check_timer_(context_.environment.scheduler, [this] { check_catalog(); }) {
  node.get_announcements().set_change_listener([this] {
    const auto message = std::make_shared<const std::string>(encode_announcements());
    for (PageSession& session : sessions_) session.send_announcements(message);
  });
}

PageService::~PageService() { node_.get_announcements().set_change_listener(nullptr); }

void PageService::check_catalog() {
  // A phone has no routes to sample, and each of its listings takes airtime.
  if (sessions_.empty() || !node_.get_config().identity) return;
  check_timer_.start_after(kReachabilityCheckPeriod);
  catalog_.get_catalog();
}

std::string PageService::encode_announcements() const {
  Json announcements = Json::array();
  std::size_t size = 0;
  for (const Announcement& announcement : node_.get_announcements().get_current()) {
    Json item = announcement;
    size += format_json(item).size();
    if (size > kMaxAnnouncementsSize) break;
    announcements.push_back(std::move(item));
  }
  return format_json({{"type", "announcements"}, {"announcements", std::move(announcements)}});
}

}  // namespace ridgecast::gateway
