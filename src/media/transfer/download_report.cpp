#include "media/transfer/download_report.hpp"

#include "control/json.hpp"

namespace ridgecast::media {
namespace {

std::string format_timestamp(Duration time) {
  return fmt::format("{}:{:02}:{:02}", time / 1h, time / 1min % 60, time / 1s % 60);
}

}  // namespace

void DownloadReport::add_segment(const Selection& selection, SegmentNumber number,
                                 unsigned saved_layer_count) {
  const bool is_expired = number < selection.segments.first;
  const Duration duration = is_expired
                                ? kSegmentDuration
                                : selection.segments.select_subrange(number, number + 1).duration;
  if (saved_layer_count < layer_count_) {
    std::vector<Gap>& gaps = is_expired ? expired_gaps_ : gaps_;
    if (gaps.empty() || gaps.back().stream != selection.stream ||
        gaps.back().segments.get_end() != number ||
        gaps.back().saved_layer_count != saved_layer_count) {
      gaps.push_back({selection.stream, {number}, saved_layer_count, duration_});
    }
    ++gaps.back().segments.count;
    gaps.back().segments.duration += duration;
  }
  if (saved_layer_count == 0) return;
  contents_[{selection.stream->id, number}] = saved_layer_count;
  duration_ += duration;
}

void DownloadReport::finish_selection(const Selection& selection) {
  streams_.push_back(selection.stream);
  if (selection.is_end_unknown) {
    gaps_.push_back({selection.stream, {selection.segments.get_end()}, 0, duration_});
  }
}

Json DownloadReport::describe_gaps(const std::vector<Gap>& gaps) {
  Json items = Json::array();
  for (const auto& [stream, segments, saved_layer_count, output_time] : gaps) {
    items.push_back({{"name", stream->versioned_name},
                     {"first_segment", segments.first},
                     {"segment_count", segments.count > 0 ? Json(segments.count) : Json()},
                     {"layer_count", saved_layer_count},
                     {"output_time", output_time}});
  }
  return items;
}

Json DownloadReport::to_json() const {
  return {{"streams", streams_},
          {"segment_count", contents_.size()},
          {"duration", duration_},
          {"layer_count", layer_count_},
          {"is_complete", is_complete()},
          {"gaps", describe_gaps(gaps_)},
          {"expired_gaps", describe_gaps(expired_gaps_)}};
}

std::string DownloadReport::format_gap(const Gap& gap, unsigned layer_count) {
  const SegmentRange& segments = gap.segments;
  const std::string name = gap.stream->versioned_name.to_uri();
  if (segments.count == 0) {
    return fmt::format("unreachable poles may have more (segments from {} of {})", segments.first,
                       name);
  }
  return fmt::format("{:.1f} s {} (segments {}-{} of {})", to_seconds(segments.duration),
                     gap.saved_layer_count == 0
                         ? "missing"
                         : fmt::format("with {} of {} layers", gap.saved_layer_count, layer_count),
                     segments.first, segments.get_end() - 1, name);
}

std::string DownloadReport::format_text(const std::filesystem::path& path) const {
  std::string text = fmt::format("Wrote {} ({:.1f} s; layers: {})", path.string(),
                                 to_seconds(duration_), layer_count_);
  if (!is_complete()) text += ", which is incomplete. Repeat the command to fill its gaps:";
  for (const Gap& gap : gaps_) {
    text += fmt::format("\n  at {}: {}", format_timestamp(gap.output_time),
                        format_gap(gap, layer_count_));
  }
  for (const Gap& gap : expired_gaps_) {
    text += fmt::format("\n  at {}: {}, now expired", format_timestamp(gap.output_time),
                        format_gap(gap, layer_count_));
  }
  return text;
}

}  // namespace ridgecast::media
