#include "lineup/lineup.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "base/utf8.hpp"
#include "base/wire.hpp"
#include "directory/compression.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxLineupSize = 256 << 10;
/// The start of the year 10000.
constexpr std::uint64_t kMaxSetTime = 253'402'300'800;

void write_field(ByteWriter<>& writer, ByteSpan bytes) {
  writer.write_var_number(bytes.size());
  writer.write_bytes(bytes);
}

std::string read_text_field(ByteReader& reader) {
  return std::string(to_string_view(reader.read_bytes(reader.read_var_number())));
}

LineupStage read_stage(ByteReader& reader) {
  LineupStage stage{read_text_field(reader)};
  if (const ByteSpan feed = reader.read_bytes(reader.read_var_number()); !feed.empty())
    stage.feed = ndn::Name::decode_value(feed);
  std::uint64_t time = 0;
  const auto read_time = [&] {
    time += std::min(reader.read_var_number(), kMaxSetTime + 1);
    if (time > kMaxSetTime) reader.invalidate();
    return std::chrono::seconds(time);
  };
  for (auto count = reader.read_var_number(); count > 0 && reader.is_valid(); --count)
    stage.sets.push_back({read_text_field(reader), read_time(), read_time()});
  return stage;
}

/// Returns the Unix time at which the camera began to capture `version`. A publisher signs a
/// version once it has the first segment.
Duration get_capture_time(const Stream& version) {
  return std::min(version.published_at, std::chrono::seconds(kMaxSetTime)) - kSegmentDuration;
}

}  // namespace

Result<Bytes> encode_lineup(const Lineup& lineup) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_field(writer, to_bytes(lineup.festival));
  write_field(writer, to_bytes(lineup.time_zone));
  for (const LineupStage& stage : lineup.stages) {
    write_field(writer, to_bytes(stage.title));
    write_field(writer, stage.feed ? stage.feed->get_value() : ByteSpan());
    writer.write_var_number(stage.sets.size());
    std::chrono::seconds time{};
    for (const LineupSet& set : stage.sets) {
      write_field(writer, to_bytes(set.act));
      for (const std::chrono::seconds next_time : {set.start, set.end})
        writer.write_var_number((next_time - std::exchange(time, next_time)).count());
    }
  }
  if (bytes.size() <= kMaxLineupSize) return directory::compress_bytes(bytes);
  return make_error(
      ErrorCode::invalid_input,
      fmt::format("the line-up takes {} bytes; the limit is {}", bytes.size(), kMaxLineupSize));
}

std::optional<Lineup> decode_lineup(ByteSpan content) {
  const auto bytes = directory::decompress_bytes(content, kMaxLineupSize);
  if (!bytes) return std::nullopt;
  ByteReader reader(*bytes);
  Lineup lineup{read_text_field(reader), read_text_field(reader)};
  while (reader.has_more()) lineup.stages.push_back(read_stage(reader));
  return reader.is_complete() ? std::optional(std::move(lineup)) : std::nullopt;
}

std::string_view get_logo_type(ByteSpan logo) {
  const std::string_view bytes = to_string_view(logo);
  if (bytes.starts_with("\x89PNG")) return "image/png";
  if (bytes.starts_with("\xff\xd8\xff")) return "image/jpeg";
  if (bytes.starts_with("RIFF") && bytes.find("WEBP") == 8) return "image/webp";
  return is_valid_utf8(bytes) && bytes.find("<svg") != std::string_view::npos ? "image/svg+xml"
                                                                              : "";
}

std::string normalize_stage_title(std::string_view title) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(std::string(title)), [](unsigned char byte) {
    return byte < 0x80 && std::isalnum(byte) == 0 && byte != '+';
  });
  std::erase_if(words, [](const std::string& word) { return word == "the" || word == "stage"; });
  std::string key;
  for (const std::string& word : words) {
    if (!key.empty() && boost::is_digit()(key.back()) && boost::is_digit()(word[0])) key += '.';
    key += word;
  }
  return key;
}

std::optional<ndn::Name> find_stage_feed(const LineupStage& stage,
                                         std::span<const StreamPtr> feeds) {
  if (stage.feed) return stage.feed;
  const std::string key = normalize_stage_title(stage.title);
  std::optional<ndn::Name> match;
  for (const StreamPtr& feed : feeds) {
    const ndn::Component last = feed->name.get_component(feed->name.size() - 1);
    if ((feed->title.empty() || normalize_stage_title(feed->title) != key) &&
        normalize_stage_title(to_string_view(last.value)) != key)
      continue;
    if (match) return std::nullopt;
    match = feed->name;
  }
  return match;
}

std::vector<SetRecording> locate_set(const LineupSet& set, std::span<const StreamPtr> versions) {
  std::vector<StreamPtr> feeds(versions.begin(), versions.end());
  std::erase_if(feeds, [](const StreamPtr& version) { return version->kind != StreamKind::live; });
  std::vector<SetRecording> recordings;
  for (auto version = feeds.begin(); version != feeds.end(); ++version) {
    const Duration origin = get_capture_time(**version);
    SetRecording recording{*version, std::max<Duration>(set.start - origin, 0s), set.end - origin};
    if (const auto segment_count = (*version)->segment_count) {
      recording.end = std::min<Duration>(recording.end, kSegmentDuration * *segment_count);
    } else if (version + 1 != feeds.end()) {
      recording.end = std::min(recording.end, get_capture_time(*version[1]) - origin);
    }
    if (recording.start < recording.end) recordings.push_back(std::move(recording));
  }
  return recordings;
}

}  // namespace ridgecast
