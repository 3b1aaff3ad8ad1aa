#include "telemetry/telemetry_service.hpp"

#include "security/signed_data.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxPendingInterests = 16;
constexpr Duration kCatalogTimeout = 500ms;

}  // namespace

TelemetryService::TelemetryService(Node& node, PoleDetails details)
    : node_(node),
      identity_(*node.get_config().identity),
      sampler_(node, std::move(details)),
      collector_(node.get_environment(), node.get_router(), node.get_router(),
                 node.get_trust_store(),
                 node.get_config().role == NodeRole::relay ? std::optional(identity_.get_id())
                                                           : std::nullopt) {
  node.get_router().set_datagram_handler(
      DatagramPort::telemetry, std::bind_front(&TelemetryService::on_datagram_received, this));
}

void TelemetryService::on_datagram_received(NodeId source, ByteSpan body) {
  if (const auto interest = ndn::decode_interest(body)) {
    on_interest_received(source, *interest);
  } else if (const auto data = ndn::decode_data(Buffer(body))) {
    collector_.on_data_received(source, *data);
  } else {
    node_.get_environment().counters.increment("drop.telemetry_malformed");
  }
}

void TelemetryService::on_interest_received(NodeId source, const ndn::Interest& interest) {
  Counters& counters = node_.get_environment().counters;
  const ndn::Name prefix =
      make_report_prefix(node_.get_config().site_certificate->prefix, identity_.get_id());
  if (!prefix.is_prefix_of(interest.name) || interest.name.size() != prefix.size() + 1) {
    return counters.increment("drop.telemetry_unknown_name");
  }
  if (pending_interests_.size() >= kMaxPendingInterests) {
    return counters.increment("drop.telemetry_queue_full");
  }
  pending_interests_.emplace_back(source, interest.name);
  if (pending_interests_.size() > 1) return;
  catalog_query_ = node_.get_directory().list_catalog(
      {.kind = StreamKind::live}, kCatalogTimeout, [this](const Result<CatalogPage>& page) {
        send_reports(page.value_or(CatalogPage()).streams);
      });
}

void TelemetryService::send_reports(const std::vector<StreamPtr>& live_streams) {
  const Bytes content =
      encode_report({sampler_.sample_pole(live_streams), identity_.certificate->packet});
  for (const auto& [requester, name] : std::exchange(pending_interests_, {})) {
    node_.get_router().send_datagram(requester, DatagramPort::telemetry,
                                     sign_data({.name = name, .content = content}, identity_));
  }
}

}  // namespace ridgecast::telemetry
