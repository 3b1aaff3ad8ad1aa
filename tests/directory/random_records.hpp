#pragma once

#include <fmt/format.h>

#include "content/sample_site.hpp"
#include "directory/messages.hpp"

namespace ridgecast::directory {

/// Draws records of every kind about so few names, versions and keys that most of them interact.
class RecordGenerator {
 public:
  RecordGenerator(const Identity& site, Random& random) : site_(site), random_(random) {
    for (const auto lifetime : {2h, 1000h, 1000h}) {
      keys_.push_back(issue_identity(
          site, {KeyRole::publisher, parse_name("/site"), "crew", start_time_ + lifetime}, random));
    }
    keys_.push_back(site);
  }

  Bundle draw_records(std::size_t count) {
    Bundle records(count);
    std::ranges::generate(records, [this] { return draw_record(); });
    return records;
  }

  void shuffle_records(Bundle& records) {
    for (std::size_t index = 1; index < records.size(); ++index)
      std::swap(records[index], records[draw_number(index + 1)]);
  }

 private:
  std::uint32_t draw_number(std::size_t count) { return random_.draw_index(count); }
  ndn::Name draw_name() { return parse_name(fmt::format("/site/{}", draw_number(5))); }
  std::uint64_t draw_version() { return 1 + draw_number(3); }
  StreamId draw_stream_id() {
    const ndn::Name name = draw_name();
    return compute_stream_id(name, draw_version());
  }

  SignedRecord draw_record() {
    const std::size_t choice = draw_number(30);
    if (choice == 0) return {sign_revocation(draw_revocation(), site_).value()};
    if (choice <= 2)
      return {sign_site_time({draw_number(2), start_time_ + draw_number(4) * 1h}, site_).value()};
    if (choice <= 4 && !restorations_.empty()) {
      return {sign_restoration(restorations_[draw_number(restorations_.size())], site_).value()};
    }
    const Identity& key = keys_[draw_number(keys_.size())];
    const Buffer packet =
        choice <= 8 ? draw_withdrawal(key) : sign_stream(draw_stream(), key).value()->packet;
    fingerprints_.push_back(get_fingerprint(packet));
    return {packet, key.certificate->packet};
  }

  Revocation draw_revocation() {
    Revocation revocation{keys_[draw_number(2)].get_id(), draw_number(2)};
    for (const Fingerprint fingerprint : fingerprints_) {
      if (draw_number(2) == 0)
        revocation.kept_records.push_back(
            {fingerprint, draw_number(2) == 0 ? kAnySegment : 1 + draw_number(12)});
    }
    return revocation;
  }

  Buffer draw_withdrawal(const Identity& key) {
    Withdrawal withdrawal{draw_name(), draw_version(), {{draw_version()}}, draw_number(2) == 0};
    if (draw_number(4) == 0) withdrawal.other_versions.reset();
    Buffer packet = sign_withdrawal(withdrawal, key).value();
    restorations_.push_back({withdrawal.name, get_fingerprint(packet)});
    return packet;
  }

  StreamDescription draw_stream() {
    StreamDescription stream{.name = draw_name(),
                             .version = draw_version(),
                             .revision = draw_number(2),
                             .layer_kbps = {300},
                             .segment_count = 1 + draw_number(9)};
    if (draw_number(4) == 0) stream.retain_until = start_time_ + 90min;
    if (draw_number(8) == 0) stream.retention = 1s;
    if (draw_number(3) == 0) {
      stream.cut = {draw_stream_id(), draw_number(3), {draw_stream_id()}};
    } else if (draw_number(4) == 0) {
      stream.kind = StreamKind::live;
      stream.segment_count.reset();
    }
    return stream;
  }

  const Identity& site_;
  Random& random_;
  SiteTime start_time_ = site_.certificate->not_before;
  std::vector<Identity> keys_;
  std::vector<Fingerprint> fingerprints_;
  std::vector<Restoration> restorations_;
};

/// Lists the catalogue `page`, then the state of each version in `history`.
inline std::string format_directory(const CatalogPage& page,
                                    const std::vector<NameHistory>& history) {
  std::string text;
  for (const StreamPtr& stream : page.streams) {
    text +=
        fmt::format("{} {:x} {}\n", stream->versioned_name.to_uri(),
                    get_fingerprint(stream->packet), stream->segment_count.value_or(kAnySegment));
  }
  for (const NameHistory& name : history) {
    for (const VersionHistory& version : name.versions) {
      text += fmt::format("{} {} {}\n", name.name.to_uri(), version.version,
                          static_cast<int>(version.state));
    }
  }
  return text;
}

}  // namespace ridgecast::directory
