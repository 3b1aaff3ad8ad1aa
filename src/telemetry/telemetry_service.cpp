#include "telemetry/telemetry_service.hpp"

#include "directory/running_feeds.hpp"
#include "routing/datagram_service.hpp"
#include "security/signed_data.hpp"
#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

constexpr std::size_t kMaxPendingInterests = 16;
constexpr Duration kSampleInterval = 1s;
constexpr std::size_t kMaxDatagramSize = routing::DatagramService::kMaxBodySize;
/// A report takes another datagram rather than shrink below this size.
constexpr std::size_t kMinReportSize = 400;

}  // namespace

TelemetryService::TelemetryService(Node& node, PoleDetails details)
    : node_(node),
      identity_(*node.get_config().identity),
      roster_(node.get_environment(), node.get_trust_store(), node.get_router(),
              node.get_config().role == NodeRole::relay ? details.position : std::nullopt),
      sampler_(node, roster_, std::move(details)),
      notifier_(node.get_environment(), node.get_router(), node.get_router(),
                node.get_config().role == NodeRole::relay),
      collector_(node.get_environment(), node.get_router(), node.get_router(), node.get_directory(),
                 node.get_trust_store(),
                 node.get_config().role == NodeRole::relay ? std::optional(identity_.get_id())
                                                           : std::nullopt,
                 [this](Duration lifetime) {
                   const auto nonce =
                       static_cast<std::uint32_t>(node_.get_environment().random.draw_bits());
                   notifier_.spread_subscription(
                       {identity_.get_id(), nonce, static_cast<std::uint16_t>(lifetime / 1s)},
                       std::nullopt);
                 }),
      sample_timer_(node.get_environment().scheduler, [this] { check_for_changes(); }) {
  sample_timer_.start_after(kSampleInterval);
  node.get_router().set_datagram_handler(
      DatagramPort::telemetry, std::bind_front(&TelemetryService::on_datagram_received, this));
}

void TelemetryService::on_datagram_received(NodeId source, ByteSpan body) {
  if (const auto interest = ndn::decode_interest(body)) {
    on_interest_received(source, *interest);
  } else if (const auto data = ndn::decode_data(Buffer(body))) {
    collector_.on_data_received(source, *data);
  } else if (auto fragment = decode_fragment(body)) {
    collector_.on_fragment_received(source, std::move(*fragment));
  } else if (const auto subscription = decode_subscription(body)) {
    notifier_.spread_subscription(*subscription, source);
  } else if (const auto notice = decode_notice(body)) {
    collector_.on_notice_received(source, *notice);
  } else if (const auto position = decode_position(body)) {
    roster_.on_position_received(source, *position);
  } else if (const auto query = decode_message<HopQuery>(MessageType::hop_query, body)) {
    answer_hop_query(source, *query);
  } else if (auto reply = decode_message<HopReply>(MessageType::hop_reply, body)) {
    collector_.get_path_tracer().on_reply_received(source, std::move(*reply));
  } else if (const auto poles =
                 decode_message<std::vector<SleepingPole>>(MessageType::sleeping_poles, body)) {
    collector_.record_sleeping_poles(*poles);
  } else if (std::ranges::equal(body, kLossProbeRequest)) {
    prober_.start_probes();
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
  // A report needs the node's custody and its release, which start together.
  if (!node_.get_producer()) return counters.increment("drop.telemetry_starting");
  if (pending_interests_.size() >= kMaxPendingInterests) {
    return counters.increment("drop.telemetry_queue_full");
  }
  pending_interests_.emplace_back(source, interest);
  if (pending_interests_.size() == 1) report_timer_.start_after(0s);
}

void TelemetryService::answer_hop_query(NodeId source, const HopQuery& query) {
  const auto feed = node_.get_directory().find_stream(query.feed);
  if (!feed || !node_.get_producer() || !hop_replies_.try_consume(node_.get_environment().now()))
    return node_.get_environment().counters.increment("drop.telemetry_hop_query");
  node_.get_router().send_datagram(
      source, DatagramPort::telemetry,
      encode_message(MessageType::hop_reply,
                     HopReply{query.nonce, sampler_.sample_hop(**feed, query.downstream)}));
}

void TelemetryService::check_for_changes() {
  sample_timer_.start_after(kSampleInterval);
  if (!node_.get_producer()) return;
  sampler_.record_samples();
  roster_.request_position();
  expired_keys_.record_neighbors(node_.get_router().list_neighbors());
  if (!notifier_.check_subscriptions()) return;
  if (sampler_.needs_loss_probes()) prober_.request_probes();
  notifier_.send_notices(sampler_.sample_pole({}));
}

void TelemetryService::send_reports() {
  PoleReport report = sampler_.sample_pole(list_running_feeds(node_.get_directory()));
  report.expired_keys = expired_keys_.list_keys();
  for (const auto& [requester, interest] : std::exchange(pending_interests_, {})) {
    notifier_.record_report(requester, report, interest.lifetime);
    for (const Bytes& datagram : split_report(sign_report(interest, report), kMaxDatagramSize))
      node_.get_router().send_datagram(requester, DatagramPort::telemetry, datagram);
  }
}

Buffer TelemetryService::sign_report(const ndn::Interest& interest, PoleReport report) const {
  const ndn::Name& name = interest.name;
  ReportFormat format = ReportFormat::basic;
  if (name.get_component(name.size() - 1).type == kExtendedNonceType)
    format = interest.can_be_prefix ? ReportFormat::fragmented : ReportFormat::extended;
  if (format == ReportFormat::fragmented && interest.must_be_fresh)
    format = interest.hop_limit ? ReportFormat::full : ReportFormat::with_cpu;
  const auto encode_content = [&] {
    return encode_report({report, identity_.certificate->packet}, format);
  };
  while (true) {
    const Bytes content = encode_content();
    Buffer packet = sign_data({.name = name, .content = content}, identity_);
    const std::size_t overhead = packet.size() - content.size();
    const std::size_t min_size = overhead + identity_.certificate->packet.size() + kMinReportSize;
    const std::size_t max_size = format >= ReportFormat::fragmented
                                     ? std::max(kMaxDatagramSize, min_size)
                                     : kMaxDatagramSize;
    bool has_shrunk = false;
    while (encode_content().size() + overhead > max_size && shrink_report(report))
      has_shrunk = true;
    if (!has_shrunk) return packet;
  }
}

}  // namespace ridgecast::telemetry
