#include "telemetry/collector.hpp"

#include "directory/running_feeds.hpp"
#include "ndn/interest.hpp"
#include "night/schedule.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxNodeCount = 4096;
/// These two set the airtime, whatever the size of the site. The Interests of one batch share
/// frames for as long as they share a path.
constexpr Duration kBatchInterval = 1s;
constexpr unsigned kBatchSize = 5;
/// Nodes that have changed are asked early. Later batches are smaller by kRepaymentCount until they
/// have made up for that.
constexpr unsigned kMaxEarlyBatchSize = 15;
constexpr unsigned kMaxEarlyPollCount = 100;
constexpr unsigned kRepaymentCount = 2;
constexpr Duration kMinPollInterval = 2s;
constexpr Duration kLossRecheckInterval = 20s;
/// A subscription does not reach the nodes that have no route, and they could not answer it.
constexpr double kResubscriptionGrowth = 1.25;
constexpr Duration kLifetimeMargin = 10s;
constexpr unsigned kMaxUnansweredCount = 4;
/// How long the notices of a dead node's neighbours may lag behind the retraction of its route.
constexpr Duration kDiagnosisDelay = 2s;
/// A pole that has just started takes this long to learn its routes.
constexpr Duration kConvergenceTime = 8s;

}  // namespace

Collector::Collector(Environment& environment, RouteView& routes, DatagramTransport& datagrams,
                     Directory& directory, TrustStore& trust, std::optional<NodeId> local_id,
                     std::function<void(Duration)> subscribe)
    : environment_(environment),
      routes_(routes),
      datagrams_(datagrams),
      directory_(directory),
      trust_(trust),
      local_id_(local_id),
      subscribe_(std::move(subscribe)),
      early_polls_(kBatchInterval / kRepaymentCount, kMaxEarlyPollCount),
      poll_timer_(environment.scheduler, [this] { poll_due_nodes(); }) {
  for (const auto& [id, placement] : layout_.get_placements()) {
    if (placement.is_pole) find_or_add_entry(id);
  }
}

std::vector<PoleStatus> Collector::list_nodes(Duration active_period) {
  const TimePoint now = environment_.now();
  refresh_entries();
  active_until_ = std::max(active_until_, now + active_period);
  if (!poll_timer_.is_running()) {
    poll_timer_.start_after(0s);
    subscribed_count_ = 0;
  }

  std::set<NodeId> lost_poles;
  for (const auto& [id, entry] : entries_) {
    if (entry.status.has_route) lost_poles.insert(entry.lost_poles.begin(), entry.lost_poles.end());
  }
  std::vector<PoleStatus> nodes;
  for (const auto& [id, entry] : entries_) {
    PoleStatus& node = nodes.emplace_back(entry.status);
    SiteLayout::Placement placement = layout_.get_placement(id);
    node.position = placement.position;
    if (node.label.empty()) node.label = std::move(placement.label);
    if (const CertificatePtr certificate = trust_.find_certificate(id)) {
      node.label = certificate->label;
      node.key_expires_at = certificate->not_after;
    }
    node.is_silent = !node.has_route || entry.unanswered_count > kMaxUnansweredCount;
    if (node.report) node.report_age = now - entry.received_at;
    node.is_stale = node.is_silent || node.report_age > get_report_lifetime();
    if (node.is_silent && now < entry.wakes_at + kWakeGracePeriod)
      node.wakes_in = std::max<Duration>(entry.wakes_at - now, 0s);
    if (node.has_route || node.wakes_in || (!node.is_pole && has_expired_key(node))) continue;
    const bool is_settled = now >= std::max(entry.last_routed_at + kBatchInterval + kDiagnosisDelay,
                                            started_at_ + kConvergenceTime);
    node.is_dead = node.is_pole ? lost_poles.contains(id)
                                : is_settled && (!node.report || has_reachable_neighbor(node));
    node.is_cut_off = is_settled && !node.is_dead;
  }
  return nodes;
}

std::vector<PoleStatus> Collector::list_poles() {
  std::vector<PoleStatus> poles = list_nodes();
  std::erase_if(poles, std::not_fn(&PoleStatus::is_pole));
  return poles;
}

std::vector<Alert> Collector::check_alerts(const std::vector<PoleStatus>& nodes) {
  std::vector<Alert> alerts = find_alerts(nodes, estimate_date());
  alert_history_.record_alerts(alerts, nodes, estimate_date());
  return alerts;
}

Result<std::optional<PathDiagnosis>> Collector::poll_path(const ndn::Name& feed, NodeId pole) {
  for (const StreamPtr& stream : list_running_feeds(directory_)) {
    if (stream->name == feed || stream->versioned_name == feed)
      return path_tracer_.poll_diagnosis(stream, pole);
  }
  return make_error(ErrorCode::not_found, feed.to_uri() + " is not a running feed");
}

SiteTime Collector::estimate_date() const {
  return std::max(trust_.get_site_time(), duration_cast<SiteTime>(environment_.read_wall_clock()));
}

void Collector::record_sleeping_poles(const std::vector<SleepingPole>& poles) {
  for (const auto& [id, remaining_seconds] : poles) {
    const Duration remaining_time = 1s * remaining_seconds;
    // Without a schedule, no message can hide a dead pole.
    if (remaining_time > night::kMaxTurnLength || trust_.is_revoked(id) ||
        find_site_document(directory_, ShowKind::night).sequence == 0)
      continue;
    if (Entry* entry = find_or_add_entry(id)) entry->wakes_at = environment_.now() + remaining_time;
  }
}

void Collector::on_data_received(NodeId source, const ndn::Data& data) {
  const auto found = entries_.find(source);
  if (found == entries_.end() || std::ranges::count(found->second.pending_names, data.name) == 0) {
    return environment_.counters.increment("drop.telemetry_unsolicited");
  }
  accept_report(found->second, data);
}

void Collector::on_fragment_received(NodeId source, ReportFragment fragment) {
  const auto found = entries_.find(source);
  if (found == entries_.end() || found->second.pending_names.empty())
    return environment_.counters.increment("drop.telemetry_unsolicited");
  const std::optional<Bytes> packet = found->second.assembler.add_fragment(std::move(fragment));
  if (!packet) return;
  const auto data = ndn::decode_data(Buffer(*packet));
  if (!data) return environment_.counters.increment("drop.telemetry_malformed");
  on_data_received(source, *data);
}

void Collector::on_notice_received(NodeId source, const ChangeNotice& notice) {
  const auto found = entries_.find(source);
  if (found == entries_.end() || notice.lost_poles.size() > kMaxReportedLostPoles) {
    return environment_.counters.increment("drop.telemetry_unsolicited");
  }
  Entry& entry = found->second;
  entry.change = std::clamp(notice.change, entry.change, ReportChange::alerts);
  if (!entry.status.is_pole) return;
  entry.lost_poles = notice.lost_poles;
  for (const NodeId id : notice.lost_poles) {
    // Only a report has the label.
    if (layout_.get_placement(id).label.empty()) entry.change = ReportChange::alerts;
  }
}

Collector::Entry* Collector::find_or_add_entry(NodeId id, bool is_pole) {
  if (entries_.size() >= kMaxNodeCount && !entries_.contains(id)) {
    environment_.counters.increment("drop.telemetry_table_full");
    return nullptr;
  }
  const PoleStatus status{.id = id, .is_pole = is_pole, .is_local = id == local_id_};
  // The map needs a camera's links to draw it, and to tell whether it is dead or cut off.
  const ReportChange change = is_pole && !status.is_local ? ReportChange::none : ReportChange::load;
  return &entries_.try_emplace(id, Entry{.status = status, .change = change}).first->second;
}

void Collector::add_expired_publishers() {
  for (const auto& [feed, age] : list_expired_feeds(directory_, kExpiredCameraLifetime)) {
    const Certificate& key = *feed->publisher;
    add_signing_key(feed);
    if (key.public_key.get_id() != feed->origin) continue;
    Entry* entry = add_expired_publisher(feed->origin, key.label, key.not_after, age);
    if (entry && std::ranges::count(entry->last_feeds, feed->name.to_uri()) == 0)
      entry->last_feeds.push_back(feed->name.to_uri());
  }
}

Collector::Entry* Collector::add_expired_publisher(NodeId key, const std::string& label,
                                                   SiteTime not_after, Duration age) {
  Entry* entry = trust_.find_certificate(key) ? nullptr : find_or_add_entry(key, /*is_pole=*/false);
  if (!entry) return nullptr;
  entry->status.label = label;
  entry->status.key_expires_at = std::max(entry->status.key_expires_at, std::optional(not_after));
  entry->last_routed_at = std::max(entry->last_routed_at, environment_.now() - age);
  return entry;
}

void Collector::add_signing_key(const StreamPtr& feed) {
  const NodeId key = feed->publisher->public_key.get_id();
  const auto found = entries_.find(feed->origin);
  if (found != entries_.end() && key != feed->origin && !trust_.is_revoked(key))
    found->second.status.feeds_of_other_keys.push_back(feed);
}

bool Collector::has_successor(const PoleStatus& status) const {
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const PoleStatus& other = item.second.status;
    return other.has_route && other.id != status.id && other.label == status.label;
  });
}

void Collector::refresh_entries() {
  if (local_id_) find_or_add_entry(*local_id_);
  for (const RouteInfo& route : routes_.list_routes())
    find_or_add_entry(route.destination, route.is_pole);
  for (auto& [id, entry] : entries_) {
    entry.status.feeds.clear();
    entry.status.feeds_of_other_keys.clear();
  }
  add_expired_publishers();
  std::set<std::string> running_feeds;
  for (const StreamPtr& stream : list_running_feeds(directory_)) {
    running_feeds.insert(stream->name.to_uri());
    if (Entry* entry = find_or_add_entry(stream->origin, /*is_pole=*/false)) {
      entry->status.feeds.push_back(stream->name.to_uri());
      entry->last_feeds = entry->status.feeds;
      add_signing_key(stream);
    }
  }
  for (auto& [id, entry] : entries_) {
    const bool has_route = id == local_id_ || routes_.find_route(id);
    if (has_route) entry.last_routed_at = environment_.now();
    if (std::exchange(entry.status.has_route, has_route) == has_route) continue;
    // The first routes after a restart must not use up the early Interests.
    if (environment_.now() >= started_at_ + kConvergenceTime) entry.change = ReportChange::alerts;
    entry.unanswered_count = 0;
    entry.lost_poles.clear();
  }
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    const PoleStatus& node = entry.status;
    // The expiry of its key ends a camera's routes and feeds, and needs an alert until a new key
    // has resumed one of them or, if it had none, has taken its label.
    const bool needs_new_key =
        has_expired_key(node) && (!entry.last_feeds.empty() || !has_successor(node)) &&
        environment_.now() < entry.last_routed_at + kExpiredCameraLifetime &&
        std::ranges::none_of(entry.last_feeds,
                             [&](const std::string& name) { return running_feeds.contains(name); });
    const bool is_gone = trust_.is_revoked(node.id) ||
                         (!node.is_pole && !node.has_route && node.feeds.empty() && !needs_new_key);
    if (is_gone) layout_.erase_placement(node.id);
    return is_gone;
  });
}

void Collector::renew_subscription() {
  const std::ptrdiff_t routed_count = std::ssize(routes_.list_routes()) + 1;
  subscribed_count_ = std::min(subscribed_count_, routed_count);
  if (routed_count <= kResubscriptionGrowth * static_cast<double>(subscribed_count_) ||
      !subscriptions_.try_consume(environment_.now()))
    return;
  subscribed_count_ = routed_count;
  subscribe_(get_report_lifetime());
}

Duration Collector::get_report_lifetime() const {
  return kBatchInterval * std::ssize(entries_) / (kBatchSize - kRepaymentCount) + kLifetimeMargin;
}

bool Collector::has_expired_key(const PoleStatus& status) const {
  return status.key_expires_at && *status.key_expires_at < trust_.get_site_time();
}

bool Collector::has_reachable_neighbor(const PoleStatus& status) const {
  return std::ranges::any_of(status.report->links, [this](const LinkReport& link) {
    return link.neighbor == local_id_ || routes_.find_route(link.neighbor);
  });
}

void Collector::poll_due_nodes() {
  const TimePoint now = environment_.now();
  if (now >= active_until_) return;
  poll_timer_.start_after(kBatchInterval);
  refresh_entries();
  renew_subscription();
  for (auto& [id, entry] : entries_) {
    if (!entry.status.is_pole) locate_publisher(entry.status);
    // The notices that the loss has ended can be lost too.
    if (entry.status.report && entry.status.report->has_high_loss &&
        now >= entry.received_at + kLossRecheckInterval)
      entry.change = ReportChange::alerts;
  }
  catalog_query_ = directory_.list_catalog({.kind = StreamKind::live, .limit = SIZE_MAX},
                                           kBatchInterval, [this](const Result<CatalogPage>& page) {
                                             if (page) live_streams_ = page->streams;
                                           });

  for (unsigned count = 0; count < kMaxEarlyBatchSize; ++count) {
    // Half of the tokens are reserved for alerts.
    const bool has_surplus = early_polls_.get_token_count(now) > kMaxEarlyPollCount / 2.0;
    Entry* entry = select_next_entry(has_surplus ? ReportChange::load : ReportChange::alerts);
    if (!entry || !early_polls_.try_consume(now)) break;
    ++borrowed_count_;
    send_interest(*entry);
  }
  const unsigned repaid_count = std::min(borrowed_count_, kRepaymentCount);
  borrowed_count_ -= repaid_count;
  for (unsigned count = repaid_count; count < kBatchSize; ++count) {
    if (Entry* entry = select_next_entry(ReportChange::none)) send_interest(*entry);
  }
}

Collector::Entry* Collector::select_next_entry(ReportChange min_change) {
  const bool is_early = min_change != ReportChange::none;
  const auto get_rank = [&](const Entry& entry) {
    return std::pair(is_early && entry.change != ReportChange::alerts, entry.polled_at);
  };
  Entry* best = nullptr;
  for (auto& [id, entry] : entries_) {
    const Duration interval = is_early && entry.unanswered_count == 0 ? 0s : kMinPollInterval;
    const bool is_due = entry.status.has_route && entry.change >= min_change &&
                        entry.polled_at + interval <= environment_.now();
    if (is_due && (!best || get_rank(entry) < get_rank(*best))) best = &entry;
  }
  return best;
}

void Collector::send_interest(Entry& entry) {
  entry.polled_at = environment_.now();
  // An unanswered Interest is repeated early.
  entry.change = std::max(entry.change, ReportChange::load);
  ++entry.unanswered_count;
  if (entry.pending_names.size() >= kMaxUnansweredCount)
    entry.pending_names.erase(entry.pending_names.begin());
  entry.pending_names.push_back(
      make_report_prefix(trust_.get_site_certificate()->prefix, entry.status.id)
          .append_number(kExtendedNonceType, environment_.random.draw_bits()));
  const auto lifetime = duration_cast<std::chrono::milliseconds>(get_report_lifetime());
  datagrams_.send_datagram(entry.status.id, DatagramPort::telemetry,
                           ndn::encode_interest({.name = entry.pending_names.back(),
                                                 .can_be_prefix = true,
                                                 .must_be_fresh = true,
                                                 .lifetime = lifetime,
                                                 .hop_limit = UINT8_MAX}));
}

void Collector::accept_report(Entry& entry, const ndn::Data& data) {
  const auto content = decode_report(data.content);
  if (!content) return environment_.counters.increment("drop.telemetry_malformed");
  const CertificatePtr signer = trust_.add_certificate(content->certificate).value_or(nullptr);
  if (!signer || signer->public_key.get_id() != entry.status.id || !is_signed_by(data, *signer)) {
    return environment_.counters.increment("drop.telemetry_bad_signature");
  }
  entry.status.label = signer->label;
  entry.status.is_pole = signer->role == KeyRole::pole;
  entry.status.key_expires_at = signer->not_after;
  entry.status.report = content->report;
  entry.received_at = environment_.now();
  entry.change = ReportChange::none;
  entry.unanswered_count = 0;
  entry.pending_names.clear();
  const PoleReport& report = content->report;
  if (entry.status.is_pole || report.position)
    layout_.set_placement(entry.status.id, {signer->label, entry.status.is_pole, report.position});
  if (!entry.status.is_pole) return;
  entry.lost_poles = list_lost_pole_ids(report);
  add_lost_poles(report);
  record_sleeping_poles(report.sleeping_poles);
  for (const ExpiredKey& key : report.expired_keys)
    add_expired_publisher(key.id, key.label, SiteTime(key.not_after_seconds), key.age_seconds * 1s);
}

void Collector::add_lost_poles(const PoleReport& report) {
  for (std::size_t index = 0; index < report.lost_poles.size(); ++index) {
    const auto& [id, label] = report.lost_poles[index];
    if (trust_.is_revoked(id) || !find_or_add_entry(id)) continue;
    SiteLayout::Placement placement = layout_.get_placement(id);
    if (placement.label.empty()) placement.label = label;
    if (!placement.position && index < report.lost_positions.size())
      placement.position = report.lost_positions[index];
    layout_.set_placement(id, placement);
  }
}

void Collector::locate_publisher(const PoleStatus& publisher) {
  if (!publisher.report || publisher.report->position) return;
  bool is_waiting = false;
  for (const LinkReport& link : publisher.report->links) {
    const auto found = entries_.find(link.neighbor);
    if (found == entries_.end() || layout_.get_placement(link.neighbor).position) continue;
    Entry& pole = found->second;
    if (pole.status.report || !pole.status.has_route || pole.unanswered_count > 1) continue;
    pole.change = std::max(pole.change, ReportChange::load);
    is_waiting = true;
  }
  if (!is_waiting)
    layout_.estimate_placement(publisher.id, publisher.label, publisher.report->links);
}

}  // namespace ridgecast::telemetry
