#include "directory/crew_scope.hpp"

namespace ridgecast {

std::string_view to_string(CrewScope scope) {
  constexpr std::array<std::string_view, 4> kScopeNames{"replays", "safety", "screen", "director"};
  return kScopeNames[static_cast<std::size_t>(scope)];
}

ndn::Name make_scope_prefix(ndn::Name site_prefix, CrewScope scope) {
  return site_prefix.append_text(to_string(scope), ndn::component_type::kKeyword);
}

std::optional<CrewScope> get_crew_scope(const Certificate& certificate) {
  if (certificate.role != KeyRole::publisher || certificate.prefix.empty()) return std::nullopt;
  const ndn::Component last = certificate.prefix.get_component(certificate.prefix.size() - 1);
  for (const CrewScope scope : {CrewScope::safety, CrewScope::screen, CrewScope::director}) {
    if (last.has_text(to_string(scope), ndn::component_type::kKeyword)) return scope;
  }
  return CrewScope::replays;
}

}  // namespace ridgecast
