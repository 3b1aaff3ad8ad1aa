#pragma once

#include "security/certificate.hpp"

namespace ridgecast {

/// What a publisher's certificate allows. Each scope but `replays` has the prefix
/// `<site>/32=<scope>`, which covers no content name.
enum class CrewScope : std::uint8_t { replays, safety, screen, director };

std::string_view to_string(CrewScope scope);
/// `scope` is not `replays`.
ndn::Name make_scope_prefix(ndn::Name site_prefix, CrewScope scope);
/// Returns nothing unless `certificate` has the role `publisher`.
std::optional<CrewScope> get_crew_scope(const Certificate& certificate);

}  // namespace ridgecast
