#include <fmt/format.h>

#include "content/naming.hpp"
#include "directory/records.hpp"
#include "gateway/crew_call.hpp"

namespace ridgecast::gateway {
namespace {

/// The content of a ShowKind::screen document.
struct ScreenSetting {
  NodeId id{};
  std::string label;
  /// Empty while the screen shows no stage.
  ndn::Name feed;
};

Bytes encode_setting(const ScreenSetting& setting) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_integer(setting.id);
  writer.write_var_number(setting.label.size());
  writer.write_bytes(to_bytes(setting.label));
  writer.write_bytes(setting.feed.get_value());
  return content;
}

ndn::Name get_subject(const CrewCall& call, NodeId screen) {
  return make_screen_subject(call.node.get_config().site_certificate->prefix, screen);
}

/// Returns the screens that are not revoked.
std::vector<ScreenSetting> list_settings(const CrewCall& call) {
  std::vector<ScreenSetting> settings;
  for (const ShowDocument& document :
       call.node.get_directory().list_show_documents(ShowKind::screen)) {
    ByteReader reader(document.content);
    const auto id = reader.read_integer<NodeId>();
    const std::string_view label = to_string_view(reader.read_bytes(reader.read_var_number()));
    const auto feed = ndn::Name::decode_value(reader.get_remaining());
    if (reader.is_valid() && feed && document.subject == get_subject(call, id) &&
        !call.node.get_trust_store().is_revoked(id))
      settings.push_back({id, std::string(label), *feed});
  }
  return settings;
}

std::optional<ScreenSetting> find_setting(const CrewCall& call, NodeId screen) {
  const std::vector<ScreenSetting> settings = list_settings(call);
  const auto found = std::ranges::find(settings, screen, &ScreenSetting::id);
  return found == settings.end() ? std::nullopt : std::optional(*found);
}

Json describe_setting(const ScreenSetting& setting) {
  return {{"id", setting.id},
          {"label", setting.label},
          {"feed", setting.feed.empty() ? Json() : Json(setting.feed)}};
}

/// Registers the calling screen, or renews the priority of its stage.
void poll_screen(CrewCall& call) {
  const NodeId id = call.certificate->public_key.get_id();
  const auto setting = find_setting(call, id);
  if (!setting) {
    // Sequence 0 replaces no assignment that this pole has yet to learn.
    const ScreenSetting initial{id, call.certificate->label};
    return call.publish_drafts(
        get_or_throw(sign_show_document(ShowKind::screen, get_subject(call, id), 0,
                                        encode_setting(initial), call.get_draft_identity())),
        describe_setting(initial));
  }
  Json result = describe_setting(*setting);
  const auto stream = call.node.get_directory().find_longest_prefix(setting->feed);
  if (stream && (*stream)->name == setting->feed && (*stream)->is_running_feed()) {
    call.node.get_transport().prioritize_stream((*stream)->id, call.viewer);
    call.node.get_environment().counters.increment("screen.priority_renewals");
    result["is_live"] = true;
  }
  call.send_result(result);
}

void list_screens(CrewCall& call) {
  std::vector<ScreenSetting> settings = list_settings(call);
  std::ranges::stable_sort(settings, {}, &ScreenSetting::label);
  Json screens = Json::array();
  for (const ScreenSetting& setting : settings) screens.push_back(describe_setting(setting));
  call.send_result(screens);
}

void assign_screen(CrewCall& call) {
  auto setting = find_setting(call, call.request.at("id").get<NodeId>());
  if (!setting) throw Failure(ErrorCode::not_found, "no screen has that identifier");
  const ndn::Name feed =
      call.request.at("feed").get<std::optional<ndn::Name>>().value_or(ndn::Name());
  if (get_content_name(feed) != feed || feed.get_value().size() > kMaxStreamNameSize)
    throw_invalid_input("{} is not the name of a feed", feed.to_uri());
  setting->feed = feed;
  call.publish_document(ShowKind::screen, get_subject(call, setting->id), encode_setting(*setting),
                        describe_setting(*setting));
}

}  // namespace

std::vector<CrewAction> list_screen_actions() {
  return {{"poll_screen", {CrewScope::screen}, poll_screen},
          {"list_screens", {CrewScope::director}, list_screens},
          {"assign_screen", {CrewScope::director}, assign_screen}};
}

}  // namespace ridgecast::gateway
