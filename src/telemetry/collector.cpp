#include "telemetry/collector.hpp"

#include "ndn/interest.hpp"
#include "security/signed_data.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxPoleCount = 4096;
/// These two set the airtime, whatever the size of the site. The Interests of one batch share
/// frames for as long as they share a path.
constexpr Duration kBatchInterval = 1s;
constexpr unsigned kBatchSize = 5;
constexpr Duration kMinPoleInterval = 2s;
constexpr Duration kActivePeriod = 5s;
constexpr unsigned kMaxUnansweredCount = 3;

}  // namespace

Collector::Collector(Environment& environment, RouteView& routes, DatagramTransport& datagrams,
                     TrustStore& trust, std::optional<NodeId> local_id)
    : environment_(environment),
      routes_(routes),
      datagrams_(datagrams),
      trust_(trust),
      local_id_(local_id),
      poll_timer_(environment.scheduler, [this] { poll_due_poles(); }) {}

std::vector<PoleStatus> Collector::list_poles() {
  refresh_routes();
  active_until_ = environment_.now() + kActivePeriod;
  if (!poll_timer_.is_running()) poll_timer_.start_after(0s);

  std::vector<PoleStatus> poles;
  for (const auto& [id, entry] : entries_) {
    PoleStatus& pole = poles.emplace_back(entry.status);
    if (const CertificatePtr certificate = trust_.find_certificate(id)) {
      pole.label = certificate->label;
    }
    pole.is_silent = !entry.has_route || entry.unanswered_count > kMaxUnansweredCount;
    if (pole.report) pole.report_age = environment_.now() - entry.received_at;
  }
  return poles;
}

void Collector::on_data_received(NodeId source, const ndn::Data& data) {
  const auto found = entries_.find(source);
  if (found == entries_.end() || data.name.empty() || data.name != found->second.pending_name) {
    return environment_.counters.increment("drop.telemetry_unsolicited");
  }
  accept_report(found->second, data);
}

Collector::Entry* Collector::find_or_add_entry(NodeId id) {
  if (entries_.size() >= kMaxPoleCount && !entries_.contains(id)) {
    environment_.counters.increment("drop.telemetry_table_full");
    return nullptr;
  }
  return &entries_.try_emplace(id, Entry{.status = {.id = id, .is_local = id == local_id_}})
              .first->second;
}

void Collector::refresh_routes() {
  std::erase_if(entries_, [this](const auto& entry) { return trust_.is_revoked(entry.first); });
  if (local_id_) find_or_add_entry(*local_id_);
  for (auto& [id, entry] : entries_) entry.has_route = id == local_id_;
  for (const RouteInfo& route : routes_.list_routes()) {
    if (!route.is_pole) continue;
    if (Entry* entry = find_or_add_entry(route.destination)) entry->has_route = true;
  }
}

void Collector::poll_due_poles() {
  if (environment_.now() >= active_until_ || entries_.empty()) return;
  poll_timer_.start_after(kBatchInterval);
  for (unsigned count = 0; count < kBatchSize; ++count) {
    const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& candidate) {
      return candidate.second.has_route ? candidate.second.next_poll_at : TimePoint::max();
    });
    if (oldest->second.next_poll_at > environment_.now()) return;
    send_interest(oldest->second);
  }
}

void Collector::send_interest(Entry& entry) {
  entry.next_poll_at = environment_.now() + kMinPoleInterval;
  ++entry.unanswered_count;
  entry.pending_name =
      make_report_prefix(trust_.get_site_certificate()->prefix, entry.status.id)
          .append_number(ndn::component_type::kGeneric, environment_.random.draw_bits());
  datagrams_.send_datagram(entry.status.id, DatagramPort::telemetry,
                           ndn::encode_interest({.name = entry.pending_name}));
}

void Collector::accept_report(Entry& entry, const ndn::Data& data) {
  const auto content = decode_report(data.content);
  if (!content) return environment_.counters.increment("drop.telemetry_malformed");
  const CertificatePtr signer = trust_.add_certificate(content->certificate).value_or(nullptr);
  if (!signer || signer->public_key.get_id() != entry.status.id || signer->role != KeyRole::pole ||
      !is_signed_by(data, *signer)) {
    return environment_.counters.increment("drop.telemetry_bad_signature");
  }
  entry.status.report = content->report;
  entry.received_at = environment_.now();
  entry.unanswered_count = 0;
  entry.pending_name = {};
  for (const LostPole& lost_pole : content->report.lost_poles) {
    if (Entry* lost_entry = find_or_add_entry(lost_pole.id)) {
      lost_entry->status.label = lost_pole.label;
    }
  }
}

}  // namespace ridgecast::telemetry
