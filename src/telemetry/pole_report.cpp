#include "telemetry/pole_report.hpp"

#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

/// The first bytes of datagrams. Those of an Interest and a Data packet are 5 and 6.
constexpr std::uint8_t kSubscriptionType = 1;
constexpr std::uint8_t kNoticeType = 2;
constexpr std::uint8_t kPositionType = 4;

/// Visits the members of PoleReport that `format` has.
void visit_report_members(ReportFormat format, const auto& visit) {
  using namespace boost::mp11;
  using AllMembers = Members<PoleReport>;
  constexpr std::size_t kBasicCount = mp_size<AllMembers>::value - 2;
  mp_for_each<mp_take_c<AllMembers, kBasicCount>>(visit);
  if (format == ReportFormat::extended) mp_for_each<mp_drop_c<AllMembers, kBasicCount>>(visit);
}

template <typename Message>
Bytes encode_message(std::uint8_t type, const Message& message) {
  Bytes bytes{type};
  ByteWriter writer(bytes);
  write_value(writer, message);
  return bytes;
}

template <typename Message>
std::optional<Message> decode_message(std::uint8_t type, ByteSpan bytes) {
  ByteReader reader(bytes);
  if (reader.read_integer<std::uint8_t>() != type) return std::nullopt;
  Message message;
  read_value(reader, message);
  return reader.is_complete() ? std::optional(message) : std::nullopt;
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
  if (format != ReportFormat::basic && format != ReportFormat::extended) return std::nullopt;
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
         remove_last(report.lost_poles, 0) || remove_last(report.links, 0) ||
         remove_last(report.release.error, 0) || remove_last(report.publishing.lost_feed, 0);
}

Bytes encode_subscription(const Subscription& subscription) {
  return encode_message(kSubscriptionType, subscription);
}

std::optional<Subscription> decode_subscription(ByteSpan bytes) {
  return decode_message<Subscription>(kSubscriptionType, bytes);
}

Bytes encode_notice(const ChangeNotice& notice) { return encode_message(kNoticeType, notice); }

std::optional<ChangeNotice> decode_notice(ByteSpan bytes) {
  return decode_message<ChangeNotice>(kNoticeType, bytes);
}

Bytes encode_position(const PositionMessage& message) {
  return encode_message(kPositionType, message);
}

std::optional<PositionMessage> decode_position(ByteSpan bytes) {
  return decode_message<PositionMessage>(kPositionType, bytes);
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
