#include <fmt/format.h>

#include "directory/records.hpp"
#include "gateway/crew_call.hpp"

namespace ridgecast::gateway {
namespace {

constexpr double kMaxAnnouncementRadius = 100'000;

void list_announcements(CrewCall& call) {
  Json announcements = Json::array();
  for (const Announcement& announcement : call.node.get_directory().list_announcements())
    announcements.emplace_back(announcement)["area"] = announcement.area.format_text();
  call.send_result(announcements);
}

AnnouncementArea read_area(const CrewCall& call) {
  if (!call.request.contains("radius")) return {};
  const double radius = call.request.at("radius");
  if (radius < 1 || radius > kMaxAnnouncementRadius)
    throw_invalid_input("the radius is {} m; expected 1 to {} m", radius, kMaxAnnouncementRadius);
  const auto& position = call.node.get_config().position;
  if (!position) throw_invalid_input("this pole has no position, so it is no circle's centre");
  return {.circle = {{static_cast<std::int32_t>(std::lround(position->x)),
                      static_cast<std::int32_t>(std::lround(position->y)),
                      static_cast<std::uint32_t>(radius)}}};
}

void send_announcement(CrewCall& call) {
  std::vector<SiteTime> issue_times;
  for (const Announcement& announcement : call.node.get_directory().list_announcements())
    issue_times.push_back(announcement.issued_at);
  const Announcement announcement{
      static_cast<AnnouncementId>(call.node.get_environment().random.draw_bits()),
      choose_issue_time(call.choose_record_time(), issue_times), call.request.at("text"),
      read_area(call)};
  call.publish_drafts({get_or_throw(sign_announcement(announcement, call.get_draft_identity()))},
                      {{"id", format_id(announcement.id)},
                       {"is_isolated", call.node.get_router().list_neighbors().empty()}});
}

void clear_announcement(CrewCall& call) {
  const std::string id = call.request.at("id");
  for (const Announcement& announcement : call.node.get_directory().list_announcements()) {
    if (format_id(announcement.id) != id) continue;
    return call.publish_drafts(
        {get_or_throw(sign_clearance({announcement.id}, call.get_draft_identity()))}, nullptr);
  }
  throw Failure(ErrorCode::not_found, fmt::format("no announcement in force has ID '{}'", id));
}

}  // namespace

std::vector<CrewAction> list_safety_actions() {
  return {{"list_announcements", {CrewScope::safety}, list_announcements},
          {"announce", {CrewScope::safety}, send_announcement},
          {"clear", {CrewScope::safety}, clear_announcement}};
}

}  // namespace ridgecast::gateway
