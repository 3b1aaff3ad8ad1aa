#include "telemetry/pole_report.hpp"

#include "security/keys.hpp"
#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

/// Visits the members of PoleReport that `format` has.
void visit_report_members(ReportFormat format, const auto& visit) {
  using namespace boost::mp11;
  using AllMembers = Members<PoleReport>;
  using CpuMembers = mp_take_c<AllMembers, mp_size<AllMembers>::value - 3>;
  using FragmentedMembers = mp_take_c<AllMembers, mp_size<CpuMembers>::value - 1>;
  using ExtendedMembers = mp_take_c<AllMembers, mp_size<FragmentedMembers>::value - 3>;
  using BasicMembers = mp_take_c<AllMembers, mp_size<ExtendedMembers>::value - 2>;
  if (format == ReportFormat::basic) mp_for_each<BasicMembers>(visit);
  if (format == ReportFormat::extended) mp_for_each<ExtendedMembers>(visit);
  if (format == ReportFormat::fragmented) mp_for_each<FragmentedMembers>(visit);
  if (format == ReportFormat::with_cpu) mp_for_each<CpuMembers>(visit);
  if (format == ReportFormat::full) mp_for_each<AllMembers>(visit);
}

}  // namespace

Bytes encode_report(const ReportContent& content, ReportFormat format) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(format);
  visit_report_members(format,
                       [&](auto member) { write_value(writer, content.report.*member.pointer); });
  writer.write_bytes(content.certificate);
  return bytes;
}

std::optional<ReportContent> decode_report(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto format = reader.read_integer<ReportFormat>();
  if (format < ReportFormat::basic || format > ReportFormat::full) return std::nullopt;
  PoleReport report;
  visit_report_members(format, [&](auto member) { read_value(reader, report.*member.pointer); });
  if (!reader.is_valid()) return std::nullopt;
  return ReportContent{std::move(report), Buffer(reader.get_remaining())};
}

bool shrink_report(PoleReport& report) {
  if (merge_smallest_stage(report.audience)) return true;
  const auto remove_last = [](auto& elements, std::size_t min_size) {
    if (elements.size() <= min_size) return false;
    elements.pop_back();
    return true;
  };
  if (remove_last(report.lost_positions, 0) || !std::exchange(report.audience, {}).empty())
    return true;
  for (LostPole& pole : report.lost_poles) {
    if (!std::exchange(pole.label, {}).empty()) return true;
  }
  // The links are in order of cost. A state with a short reason, or none, still beats no report.
  return remove_last(report.links, kMaxReportedLinks / 4) ||
         remove_last(report.release.error, kMaxReportedErrorSize / 4) ||
         remove_last(report.feed_delays, 1) || remove_last(report.signal_losses, 1) ||
         remove_last(report.expired_keys, 0) || remove_last(report.sleeping_poles, 0) ||
         remove_last(report.lost_poles, 0) || remove_last(report.links, 0) ||
         remove_last(report.release.error, 0) || remove_last(report.feed_delays, 0) ||
         remove_last(report.signal_losses, 0) || remove_last(report.publishing.lost_feed, 0);
}

std::vector<Bytes> split_report(ByteSpan packet, std::size_t max_size) {
  if (packet.size() <= max_size) return {Bytes(packet.begin(), packet.end())};
  const std::size_t payload_size = max_size - kFragmentHeaderSize;
  const auto checksum = static_cast<std::uint32_t>(truncate_digest(compute_sha256(packet)));
  std::vector<Bytes> datagrams((packet.size() + payload_size - 1) / payload_size);
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    ByteWriter writer(datagrams[index]);
    writer.write_integer(MessageType::fragment);
    writer.write_integer(checksum);
    writer.write_integer<std::uint8_t>(index);
    writer.write_integer<std::uint8_t>(datagrams.size());
    const ByteSpan rest = packet.subspan(index * payload_size);
    writer.write_bytes(rest.first(std::min(rest.size(), payload_size)));
  }
  return datagrams;
}

std::optional<ReportFragment> decode_fragment(ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<MessageType>() != MessageType::fragment) return std::nullopt;
  ReportFragment fragment{reader.read_integer<std::uint32_t>(), reader.read_integer<std::uint8_t>(),
                          reader.read_integer<std::uint8_t>()};
  if (!reader.has_more() || fragment.index >= fragment.count || fragment.count > kMaxFragmentCount)
    return std::nullopt;
  const ByteSpan payload = reader.get_remaining();
  fragment.payload.assign(payload.begin(), payload.end());
  return fragment;
}

std::optional<Bytes> ReportAssembler::add_fragment(ReportFragment fragment) {
  if (std::exchange(checksum_, fragment.checksum) != fragment.checksum) payloads_.clear();
  payloads_.resize(fragment.count);
  payloads_[fragment.index] = std::move(fragment.payload);
  if (std::ranges::any_of(payloads_, &Bytes::empty)) return std::nullopt;
  Bytes packet;
  for (const Bytes& payload : std::exchange(payloads_, {})) ByteWriter(packet).write_bytes(payload);
  return packet;
}

Bytes encode_subscription(const Subscription& subscription) {
  return encode_message(MessageType::subscription, subscription);
}

std::optional<Subscription> decode_subscription(ByteSpan bytes) {
  return decode_message<Subscription>(MessageType::subscription, bytes);
}

Bytes encode_notice(const ChangeNotice& notice) {
  return encode_message(MessageType::notice, notice);
}

std::optional<ChangeNotice> decode_notice(ByteSpan bytes) {
  return decode_message<ChangeNotice>(MessageType::notice, bytes);
}

Bytes encode_position(const PositionMessage& message) {
  return encode_message(MessageType::position, message);
}

std::optional<PositionMessage> decode_position(ByteSpan bytes) {
  return decode_message<PositionMessage>(MessageType::position, bytes);
}

std::vector<NodeId> list_lost_pole_ids(const PoleReport& report) {
  std::vector<NodeId> ids(report.lost_poles.size());
  std::ranges::transform(report.lost_poles, ids.begin(), &LostPole::id);
  return ids;
}

ndn::Name make_report_prefix(ndn::Name site_prefix, NodeId pole) {
  site_prefix.append_text("telemetry", ndn::component_type::kKeyword)
      .append_number(ndn::component_type::kGeneric, static_cast<std::uint64_t>(pole));
  return site_prefix;
}

}  // namespace ridgecast::telemetry
