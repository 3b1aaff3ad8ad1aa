#pragma once

#include <boost/describe/class.hpp>

#include "content/stream.hpp"

namespace ridgecast::audience {

/// Identifies a live feed in all its versions by a hash of its name. `other` is for streams that
/// are unknown, and for the smallest stages of a report that would be too large.
enum class StageId : std::uint32_t { other, replays };

StageId compute_stage_id(const StreamDescription& stream);

/// Totals over the sessions that are running or have ended recently. No member identifies a viewer.
struct AudienceCounts {
  std::uint32_t session_count = 0;
  std::uint32_t good_count = 0;
  /// A session that is not good is in one or more of these three counts, or was too far behind
  /// live.
  std::uint32_t refused_count = 0;
  std::uint32_t slow_start_count = 0;
  std::uint32_t frozen_count = 0;
  /// The sum of the startup times, in tenths of a second.
  std::uint32_t startup_deciseconds = 0;
  /// The pages that get video now, and the sum of the nominal rates of their latest segments.
  std::uint32_t viewer_count = 0;
  std::uint32_t total_kbps = 0;

  AudienceCounts& operator+=(const AudienceCounts& other);
  bool operator==(const AudienceCounts&) const = default;
};
BOOST_DESCRIBE_STRUCT(AudienceCounts, (),
                      (session_count, good_count, refused_count, slow_start_count, frozen_count,
                       startup_deciseconds, viewer_count, total_kbps))

struct StageAudience {
  StageId stage{};
  AudienceCounts counts;

  bool operator==(const StageAudience&) const = default;
};
BOOST_DESCRIBE_STRUCT(StageAudience, (), (stage, counts))

AudienceCounts sum_stages(const std::vector<StageAudience>& stages);
/// Merges the stage with the fewest sessions into StageId::other. Returns false if there is none.
bool merge_smallest_stage(std::vector<StageAudience>& stages);
/// Merges the smallest stages in linear time, until `max_count` remain. `max_count` is at least 1.
void limit_stage_count(std::vector<StageAudience>& stages, std::size_t max_count);

}  // namespace ridgecast::audience
