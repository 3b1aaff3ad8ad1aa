#include "directory/records.hpp"

#include <fmt/format.h>

#include "content/naming.hpp"
#include "content/stream_record.hpp"
#include "directory/crew_scope.hpp"
#include "directory/replay_offer.hpp"
#include "security/signed_data.hpp"

namespace ridgecast {
namespace {

namespace type = ndn::component_type;

constexpr std::string_view kWithdrawalKeyword = "withdrawal";
constexpr std::string_view kRestorationKeyword = "restoration";
constexpr std::string_view kRevocationKeyword = "revocation";
constexpr std::string_view kPreliminaryRevocationKeyword = "kept";
constexpr std::string_view kTimeKeyword = "time";
constexpr std::string_view kFeedEndKeyword = "end";
constexpr std::string_view kFeedProgressKeyword = "progress";
constexpr std::string_view kCutoffKeyword = "cutoff";
constexpr std::string_view kErasureKeyword = "erasure";
constexpr std::string_view kAnnouncementKeyword = "announcement";
constexpr std::string_view kClearanceKeyword = "clearance";
/// In the order of ShowKind.
constexpr std::array<std::string_view, 5> kShowKeywords{"offer", "lineup", "logo", "screen",
                                                        "night"};

/// The entry of a revocation's list that holds Revocation::prerequisite_count. It matches no
/// record, so the key stays revoked after a rollback to a release that does not know it.
constexpr directory::Fingerprint kPrerequisiteMarker = UINT64_MAX;
/// The same for Revocation::cutoff_delay.
constexpr directory::Fingerprint kCutoffDelayMarker = UINT64_MAX - 1;
/// The value of a withdrawal's `reversible` field that sets Withdrawal::covers_continuations.
constexpr std::uint8_t kContinuationMode = 2;
/// The value of a feed end's `from the origin` field that sets FeedEnd::is_from_successor.
constexpr std::uint8_t kSuccessorSigner = 2;

Result<Buffer> sign_record(const ndn::Name& name, ByteSpan content, const Identity& signer) {
  Buffer packet = sign_data({.name = name, .content = content}, signer);
  const auto record = decode_record(packet);
  if (!record) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("{} is not a valid record name", name.to_uri()));
  }
  return check_authority(*record, *signer.certificate).map([&] { return packet; });
}

ndn::Name make_numbered_name(ndn::Name subject, std::string_view keyword, std::uint64_t number) {
  return subject.append_text(keyword, type::kKeyword).append_number(type::kSequenceNumber, number);
}

Withdrawal read_withdrawal(const ndn::Name& name, std::uint64_t version, ByteReader& content) {
  Withdrawal withdrawal{name, version};
  if (!content.has_more()) return withdrawal;
  withdrawal.nonce = content.read_integer<std::uint64_t>();
  const auto mode = content.read_integer<std::uint8_t>();
  withdrawal.is_reversible = mode != 0;
  withdrawal.covers_continuations = mode == kContinuationMode;
  auto& versions = withdrawal.other_versions.emplace();
  while (content.has_more()) versions.push_back(content.read_integer<std::uint64_t>());
  return withdrawal;
}

std::uint32_t read_generation(ByteReader& content) {
  return content.has_more() ? content.read_integer<std::uint32_t>() : 0;
}

Revocation read_revocation(NodeId key_id, bool is_preliminary, ByteReader& content) {
  Revocation revocation{
      .key_id = key_id, .generation = read_generation(content), .is_preliminary = is_preliminary};
  while (content.get_remaining().size() > 1) {
    const KeptRecord record{content.read_integer<directory::Fingerprint>(),
                            content.read_integer<SegmentNumber>()};
    if (record.fingerprint == kPrerequisiteMarker) {
      revocation.prerequisite_count = record.segment_limit;
    } else if (record.fingerprint == kCutoffDelayMarker) {
      revocation.cutoff_delay = std::chrono::seconds(record.segment_limit);
    } else {
      revocation.kept_records.push_back(record);
    }
  }
  revocation.is_erasure = content.has_more() && content.read_integer<std::uint8_t>() != 0;
  return revocation;
}

FeedEnd read_feed_end(const ndn::Name& name, std::uint64_t version, ByteReader& content) {
  FeedEnd feed_end{name, version, content.read_integer<SegmentNumber>()};
  if (!content.has_more()) return feed_end;
  feed_end.is_lower_bound = content.read_integer<std::uint8_t>() != 0;
  const auto signer_kind = content.read_integer<std::uint8_t>();
  feed_end.is_from_successor = signer_kind == kSuccessorSigner;
  feed_end.is_from_origin = signer_kind != 0 && !feed_end.is_from_successor;
  feed_end.generations = {content.read_integer<std::uint32_t>(),
                          content.read_integer<std::uint32_t>()};
  return feed_end;
}

TimeSetting read_time_setting(SiteTime time, ByteReader& content) {
  TimeSetting setting{read_generation(content), time};
  if (content.has_more()) setting.replaced_setting = content.read_integer<directory::Fingerprint>();
  return setting;
}

RevocationCutoff read_cutoff(NodeId key_id, ByteReader& content) {
  const RevocationCutoff cutoff{key_id, content.read_integer<std::uint32_t>(),
                                std::chrono::seconds(content.read_integer<std::int64_t>()),
                                std::chrono::milliseconds(content.read_integer<std::int64_t>())};
  if (cutoff.delay < 0s || cutoff.delay > kMaxRetention) content.invalidate();
  return cutoff;
}

ErasureOrder read_erasure_order(StreamId first_stream, ByteReader& content) {
  ErasureOrder order{{first_stream}};
  while (content.has_more()) order.streams.push_back(content.read_integer<StreamId>());
  return order;
}

ShowPart read_show_part(ShowKind kind, const ndn::Name& subject, std::uint64_t sequence,
                        ByteReader& content) {
  ShowPart part{kind, subject, sequence, content.read_integer<std::uint8_t>(),
                content.read_integer<std::uint8_t>()};
  const ByteSpan bytes = content.read_bytes(content.get_remaining().size());
  part.content.assign(bytes.begin(), bytes.end());
  if (part.index >= part.count || part.count > kMaxShowPartCount) content.invalidate();
  return part;
}

/// `signer` is the site key, or has a CrewScope other than `replays`.
ndn::Name get_site_prefix(const Certificate& signer) { return get_content_name(signer.prefix); }

bool can_sign_show_part(const ShowPart& part, const Certificate& signer) {
  if (part.kind == ShowKind::offer) {
    const auto offer = decode_offer(part.content);
    return part.count == 1 && offer && signer.can_publish(offer->replay);
  }
  const auto scope = get_crew_scope(signer);
  if (part.kind != ShowKind::screen)
    return signer.role == KeyRole::site && part.subject == signer.prefix;
  return scope == CrewScope::director ||
         (scope == CrewScope::screen &&
          part.subject == make_screen_subject(get_site_prefix(signer), signer.public_key.get_id()));
}

std::optional<DecodedRecord::Body> read_body(const ndn::Name& name, ByteReader& content) {
  const ndn::Name subject = get_content_name(name);
  if (subject.empty() || name.size() != subject.size() + 2) return std::nullopt;
  const auto has_keyword = [&](std::string_view keyword) {
    return name.get_component(subject.size()).has_text(keyword, type::kKeyword);
  };
  const bool is_withdrawal = has_keyword(kWithdrawalKeyword);
  const auto number = name.get_component(subject.size() + 1)
                          .to_number(is_withdrawal ? type::kVersion : type::kSequenceNumber);
  if (!number) return std::nullopt;
  if (is_withdrawal) return read_withdrawal(subject, *number, content);
  if (has_keyword(kRestorationKeyword)) return Restoration{subject, *number};
  const bool is_preliminary = has_keyword(kPreliminaryRevocationKeyword);
  if (is_preliminary || has_keyword(kRevocationKeyword))
    return read_revocation(NodeId{*number}, is_preliminary, content);
  if (has_keyword(kCutoffKeyword)) return read_cutoff(NodeId{*number}, content);
  if (has_keyword(kErasureKeyword)) return read_erasure_order(StreamId{*number}, content);
  if (has_keyword(kFeedEndKeyword)) return read_feed_end(subject, *number, content);
  if (has_keyword(kFeedProgressKeyword)) {
    return FeedProgress{subject, *number, content.read_integer<SegmentNumber>(),
                        content.read_integer<std::uint32_t>()};
  }
  if (has_keyword(kTimeKeyword)) return read_time_setting(SiteTime(*number), content);
  if (const auto* keyword = std::ranges::find_if(kShowKeywords, has_keyword);
      keyword != kShowKeywords.end()) {
    return read_show_part(static_cast<ShowKind>(keyword - kShowKeywords.begin()), subject, *number,
                          content);
  }
  if (*number > UINT32_MAX) return std::nullopt;
  const auto id = static_cast<AnnouncementId>(*number);
  if (has_keyword(kAnnouncementKeyword)) return read_announcement(id, content);
  if (has_keyword(kClearanceKeyword)) return AnnouncementClearance{id};
  return std::nullopt;
}

}  // namespace

bool Withdrawal::covers_version(std::uint64_t candidate) const {
  if (candidate >= version) return candidate == version;
  // An open range below an implausible version would block the name.
  if (!other_versions) return version < kMinImplausibleVersion;
  return std::ranges::count(*other_versions, candidate) > 0;
}

const ndn::Name* DecodedRecord::find_name() const {
  return std::visit(
      [](const auto& value) -> const ndn::Name* {
        if constexpr (requires { value.name; }) return &value.name;
        return nullptr;
      },
      body);
}

Result<Buffer> sign_withdrawal(const Withdrawal& withdrawal, const Identity& signer) {
  Bytes content;
  if (withdrawal.other_versions) {
    ByteWriter writer(content);
    writer.write_integer(withdrawal.nonce);
    writer.write_integer<std::uint8_t>(withdrawal.is_reversible && withdrawal.covers_continuations
                                           ? kContinuationMode
                                           : withdrawal.is_reversible);
    for (const std::uint64_t version : *withdrawal.other_versions) writer.write_integer(version);
  }
  ndn::Name name = withdrawal.name;
  name.append_text(kWithdrawalKeyword, type::kKeyword);
  return sign_record(name.append_number(type::kVersion, withdrawal.version), content, signer);
}

Result<std::vector<Buffer>> sign_withdrawals(const ndn::Name& name,
                                             std::span<const std::uint64_t> versions,
                                             bool covers_continuations, const Identity& signer,
                                             Random& random) {
  // Keeps a record within one frame. Lower versions go first, so that none becomes the latest.
  constexpr std::size_t kMaxVersionsPerRecord = 48;
  std::vector<Buffer> records;
  while (!versions.empty()) {
    const auto part = versions.first(std::min(versions.size(), kMaxVersionsPerRecord));
    const auto record =
        sign_withdrawal({name, part.back(), std::vector(part.begin(), part.end() - 1),
                         /*is_reversible=*/true, random.draw_bits(), covers_continuations},
                        signer);
    if (!record) return tl::unexpected(record.error());
    records.push_back(*record);
    versions = versions.subspan(part.size());
  }
  return records;
}

Result<Buffer> sign_restoration(const Restoration& restoration, const Identity& site) {
  return sign_record(
      make_numbered_name(restoration.name, kRestorationKeyword, restoration.withdrawal), {}, site);
}

Result<Buffer> sign_revocation(const Revocation& revocation, const Identity& site) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer(revocation.generation);
  if (revocation.prerequisite_count > 0) {
    writer.write_integer(kPrerequisiteMarker);
    writer.write_integer(revocation.prerequisite_count);
  }
  if (revocation.cutoff_delay) {
    writer.write_integer(kCutoffDelayMarker);
    writer.write_integer<std::uint32_t>(
        std::clamp<std::int64_t>(revocation.cutoff_delay->count(), 0, UINT32_MAX));
  }
  for (const KeptRecord& record : revocation.kept_records) {
    writer.write_integer(record.fingerprint);
    writer.write_integer(record.segment_limit);
  }
  if (revocation.is_erasure) writer.write_integer<std::uint8_t>(1);
  const std::string_view keyword =
      revocation.is_preliminary ? kPreliminaryRevocationKeyword : kRevocationKeyword;
  return sign_record(make_numbered_name(site.certificate->prefix, keyword,
                                        static_cast<std::uint64_t>(revocation.key_id)),
                     content, site);
}

Result<Buffer> sign_revocation_cutoff(const RevocationCutoff& cutoff, const Identity& site) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer(cutoff.generation);
  writer.write_integer<std::int64_t>(cutoff.time.count());
  writer.write_integer<std::int64_t>(cutoff.delay.count());
  return sign_record(make_numbered_name(site.certificate->prefix, kCutoffKeyword,
                                        static_cast<std::uint64_t>(cutoff.key_id)),
                     content, site);
}

Result<Buffer> sign_erasure_order(const ErasureOrder& order, const Identity& site) {
  Bytes content;
  for (const StreamId id : std::span(order.streams).subspan(1))
    ByteWriter(content).write_integer(id);
  return sign_record(make_numbered_name(site.certificate->prefix, kErasureKeyword,
                                        static_cast<std::uint64_t>(order.streams.front())),
                     content, site);
}

Result<Buffer> sign_site_time(const TimeSetting& setting, const Identity& site) {
  Bytes content;
  ByteWriter(content).write_integer(setting.generation);
  if (setting.replaced_setting) ByteWriter(content).write_integer(*setting.replaced_setting);
  return sign_record(
      make_numbered_name(site.certificate->prefix, kTimeKeyword, setting.time.count()), content,
      site);
}

Result<Buffer> sign_feed_end(const FeedEnd& feed_end, const Identity& signer) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer(feed_end.segment_count);
  writer.write_integer<std::uint8_t>(feed_end.is_lower_bound);
  writer.write_integer<std::uint8_t>(feed_end.is_from_successor ? kSuccessorSigner
                                                                : feed_end.is_from_origin);
  writer.write_integer(feed_end.generations.site_time);
  writer.write_integer(feed_end.generations.revocation);
  return sign_record(make_numbered_name(feed_end.name, kFeedEndKeyword, feed_end.version), content,
                     signer);
}

Result<Buffer> sign_feed_progress(const FeedProgress& progress, const Identity& pole) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer(progress.segment_count);
  writer.write_integer(progress.revision);
  return sign_record(make_numbered_name(progress.name, kFeedProgressKeyword, progress.version),
                     content, pole);
}

Result<Buffer> sign_announcement(const Announcement& announcement, const Identity& signer) {
  return sign_record(make_numbered_name(get_site_prefix(*signer.certificate), kAnnouncementKeyword,
                                        static_cast<std::uint32_t>(announcement.id)),
                     encode_announcement(announcement), signer);
}

Result<Buffer> sign_clearance(const AnnouncementClearance& clearance, const Identity& signer) {
  return sign_record(make_numbered_name(get_site_prefix(*signer.certificate), kClearanceKeyword,
                                        static_cast<std::uint32_t>(clearance.id)),
                     {}, signer);
}

Result<std::vector<Buffer>> sign_show_document(ShowKind kind, const ndn::Name& subject,
                                               std::uint64_t sequence, ByteSpan content,
                                               const Identity& signer) {
  const std::string_view keyword = kShowKeywords[static_cast<std::size_t>(kind)];
  if (content.size() > kMaxShowPartCount * kMaxShowPartSize) {
    return make_error(ErrorCode::invalid_input,
                      fmt::format("the {} takes {} bytes; the limit is {}", keyword, content.size(),
                                  kMaxShowPartCount * kMaxShowPartSize));
  }
  const std::size_t count =
      std::max<std::size_t>((content.size() + kMaxShowPartSize - 1) / kMaxShowPartSize, 1);
  std::vector<Buffer> records;
  for (std::size_t index = 0; index < count; ++index) {
    Bytes part{static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(count)};
    const ByteSpan rest = content.subspan(index * kMaxShowPartSize);
    ByteWriter(part).write_bytes(rest.first(std::min(rest.size(), kMaxShowPartSize)));
    const auto record = sign_record(make_numbered_name(subject, keyword, sequence), part, signer);
    if (!record) return tl::unexpected(record.error());
    records.push_back(*record);
  }
  return records;
}

ndn::Name make_screen_subject(ndn::Name site_prefix, NodeId screen) {
  return site_prefix.append_text(fmt::format("{:016x}", static_cast<std::uint64_t>(screen)));
}

std::optional<DecodedRecord> decode_record(const Buffer& packet) {
  const auto data = ndn::decode_data(packet);
  const auto signer = data ? get_signer_id(*data) : std::nullopt;
  if (!signer) return std::nullopt;
  if (auto description = decode_stream_record(*data)) {
    return DecodedRecord{std::move(*description), *signer};
  }
  ByteReader content(data->content);
  auto body = read_body(data->name, content);
  if (!body || !content.is_complete()) return std::nullopt;
  return DecodedRecord{std::move(*body), *signer};
}

Result<> check_authority(const DecodedRecord& record, const Certificate& signer) {
  const auto refuse = [&](const std::string& action) {
    return make_error(ErrorCode::unauthorized,
                      fmt::format("the {} key '{}' for {} cannot {}", to_string(signer.role),
                                  signer.label, signer.prefix.to_uri(), action));
  };
  if (const auto* stream = std::get_if<StreamDescription>(&record.body)) {
    if (!signer.can_publish(stream->name)) return refuse("publish " + stream->name.to_uri());
    return validate_description(*stream);
  }
  if (const auto* withdrawal = std::get_if<Withdrawal>(&record.body)) {
    if (signer.can_publish(withdrawal->name)) return {};
    return refuse("withdraw " + withdrawal->name.to_uri());
  }
  if (const auto* feed_end = std::get_if<FeedEnd>(&record.body)) {
    if (feed_end->is_from_origin || signer.can_publish(feed_end->name)) return {};
    return refuse("end " + feed_end->name.to_uri());
  }
  if (const auto* progress = std::get_if<FeedProgress>(&record.body)) {
    if (signer.role == KeyRole::pole) return {};
    return refuse("report the stored segments of " + progress->name.to_uri());
  }
  if (const auto* part = std::get_if<ShowPart>(&record.body)) {
    if (can_sign_show_part(*part, signer)) return {};
    return refuse(fmt::format("sign this {} record of {}",
                              kShowKeywords[static_cast<std::size_t>(part->kind)],
                              part->subject.to_uri()));
  }
  const auto* announcement = std::get_if<Announcement>(&record.body);
  if (announcement || std::holds_alternative<AnnouncementClearance>(record.body)) {
    if (signer.role != KeyRole::site && get_crew_scope(signer) != CrewScope::safety)
      return refuse("sign safety announcements");
    return announcement ? validate_announcement(*announcement) : Result<>();
  }
  if (signer.role != KeyRole::site)
    return refuse("revoke keys or set the site time or restore video");
  const auto* revocation = std::get_if<Revocation>(&record.body);
  if (revocation && revocation->key_id == record.signer) return refuse("revoke itself");
  const auto* setting = std::get_if<TimeSetting>(&record.body);
  if (setting && (setting->time < 0s || setting->time > signer.not_after)) {
    return refuse("set a site time before 1970 or after its own certificate expires");
  }
  return {};
}

}  // namespace ridgecast
