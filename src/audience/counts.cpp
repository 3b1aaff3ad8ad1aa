#include "audience/counts.hpp"

#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

namespace ridgecast::audience {

StageId compute_stage_id(const StreamDescription& stream) {
  if (stream.kind != StreamKind::live) return StageId::replays;
  return StageId{static_cast<std::uint32_t>(compute_stream_id(stream.name, 0))};
}

AudienceCounts& AudienceCounts::operator+=(const AudienceCounts& other) {
  using Members = boost::describe::describe_members<AudienceCounts, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { this->*member.pointer += other.*member.pointer; });
  return *this;
}

AudienceCounts sum_stages(const std::vector<StageAudience>& stages) {
  AudienceCounts total;
  for (const StageAudience& stage : stages) total += stage.counts;
  return total;
}

bool merge_smallest_stage(std::vector<StageAudience>& stages) {
  const auto smallest = std::ranges::min_element(stages, {}, [](const StageAudience& stage) {
    return std::pair(stage.stage == StageId::other, stage.counts.session_count);
  });
  const auto other = std::ranges::find(stages, StageId::other, &StageAudience::stage);
  if (smallest == other) return false;
  if (other == stages.end()) {
    smallest->stage = StageId::other;
  } else {
    other->counts += smallest->counts;
    stages.erase(smallest);
  }
  return true;
}

void limit_stage_count(std::vector<StageAudience>& stages, std::size_t max_count) {
  if (stages.size() <= max_count) return;
  const auto last_kept = stages.begin() + static_cast<std::ptrdiff_t>(max_count - 1);
  std::ranges::nth_element(stages, last_kept, std::greater(), [](const StageAudience& stage) {
    return std::pair(stage.stage != StageId::other, stage.counts.session_count);
  });
  *last_kept = {StageId::other, sum_stages({last_kept, stages.end()})};
  stages.resize(max_count);
}

}  // namespace ridgecast::audience
