#include "directory/show_document.hpp"

#include <algorithm>

namespace ridgecast {

std::uint64_t choose_show_sequence(std::span<const ShowDocument> in_force, const ndn::Name& subject,
                                   std::chrono::seconds unix_time) {
  const auto current = std::ranges::find(in_force, subject, &ShowDocument::subject);
  return std::max<std::uint64_t>(std::max(unix_time, 0s).count(),
                                 current == in_force.end() ? 0 : current->sequence + 1);
}

}  // namespace ridgecast
