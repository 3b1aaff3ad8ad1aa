#include "telemetry/change_notifier.hpp"

#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxSubscriberCount = 16;
constexpr std::chrono::milliseconds kMaxSubscriptionLifetime = 30min;
/// A notice is sent at every second call of send_notices(), so three times in all.
constexpr unsigned kNoticeCallCount = 5;
constexpr int kLoadChangePercent = 15;

}  // namespace

void ChangeNotifier::spread_subscription(const Subscription& subscription,
                                         std::optional<NodeId> sender) {
  Subscriber* subscriber =
      renew_subscriber(subscription.collector, std::chrono::seconds(subscription.lifetime_seconds));
  if (!subscriber || std::exchange(subscriber->nonce, subscription.nonce) == subscription.nonce)
    return;
  // A collector subscribes again after a restart, when it has forgotten the earlier notices.
  subscriber->summary = {};
  subscriber->change = ReportChange::none;
  if ((sender && !is_pole_) || !floods_.try_consume(environment_.now())) return;
  const Bytes body = encode_subscription(subscription);
  for (const NeighborInfo& neighbor : neighbors_.list_neighbors()) {
    if (neighbor.id != sender) datagrams_.send_datagram(neighbor.id, DatagramPort::telemetry, body);
  }
}

void ChangeNotifier::record_report(NodeId collector, const PoleReport& report,
                                   std::chrono::milliseconds lifetime) {
  if (Subscriber* subscriber = renew_subscriber(collector, lifetime)) {
    subscriber->summary = summarize_report(report);
    subscriber->change = ReportChange::none;
    subscriber->remaining_notice_count = 0;
  }
}

bool ChangeNotifier::check_subscriptions() {
  std::erase_if(subscribers_,
                [this](const auto& item) { return item.second.expires_at <= environment_.now(); });
  return !subscribers_.empty();
}

void ChangeNotifier::send_notices(const PoleReport& report) {
  const Summary current = summarize_report(report);
  for (auto& [collector, subscriber] : subscribers_) {
    Summary& known = subscriber.summary;
    ReportChange change = subscriber.change;
    if (known.backbone_percent &&
        std::abs(*known.backbone_percent - report.backbone_sustained_percent) >=
            kLoadChangePercent) {
      change = std::max(change, ReportChange::load);
    }
    if (known.alerts != current.alerts) change = ReportChange::alerts;
    if (change != subscriber.change || known.lost_poles != current.lost_poles ||
        known.sleeping_poles != current.sleeping_poles) {
      known.sleeping_poles = current.sleeping_poles;
      subscriber.change = change;
      known.lost_poles = current.lost_poles;
      subscriber.remaining_notice_count = kNoticeCallCount;
    }
    if (subscriber.remaining_notice_count == 0) continue;
    if (--subscriber.remaining_notice_count % 2 != 0) continue;
    environment_.counters.increment("telemetry.notices");
    if (!current.sleeping_poles.empty()) {
      datagrams_.send_datagram(collector, DatagramPort::telemetry,
                               encode_message(MessageType::sleeping_poles, report.sleeping_poles));
    }
    datagrams_.send_datagram(collector, DatagramPort::telemetry,
                             encode_notice({change, current.lost_poles}));
  }
}

ChangeNotifier::Summary ChangeNotifier::summarize_report(const PoleReport& report) const {
  Summary summary{.backbone_percent = report.backbone_sustained_percent};
  if (is_pole_) summary.lost_poles = list_lost_pole_ids(report);
  for (const SleepingPole& pole : report.sleeping_poles) {
    if (pole.remaining_seconds > 0) summary.sleeping_poles.push_back(pole.id);
  }
  for (const Alert& alert : find_report_alerts({}, report)) {
    // Saturation comes and goes with the load, whose changes have a lower urgency.
    if (alert.cause != AlertCause::saturation)
      summary.alerts.emplace_back(alert.cause, alert.is_critical);
  }
  return summary;
}

ChangeNotifier::Subscriber* ChangeNotifier::renew_subscriber(NodeId collector,
                                                             std::chrono::milliseconds lifetime) {
  if (subscribers_.size() >= kMaxSubscriberCount && !subscribers_.contains(collector)) {
    environment_.counters.increment("drop.telemetry_subscribers_full");
    return nullptr;
  }
  Subscriber& subscriber = subscribers_[collector];
  subscriber.expires_at = environment_.now() + std::min(lifetime, kMaxSubscriptionLifetime);
  return &subscriber;
}

}  // namespace ridgecast::telemetry
