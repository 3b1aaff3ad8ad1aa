#pragma once

#include "cell/tuning.hpp"

namespace ridgecast::cell {

/// What a pole knows of a viewer that asks for a segment, be it a node or a browser.
enum class Standing : std::uint8_t {
  refused,  ///< Its previous request was refused.
  starting,
  interrupted,  ///< It had been admitted, here or by a neighbour, and was then refused.
  roaming,      ///< It is playing, and this pole or a neighbour admitted it a moment ago.
  admitted,     ///< This pole admitted its previous request.
};

/// The one admission rule. `load` includes the viewer; for an admitted one, it leaves out those who
/// were admitted later, so that the newest go first. `is_late` is true if base layers are about to
/// miss their deadlines.
constexpr bool is_admissible(Standing standing, double load, bool is_late) {
  switch (standing) {
    case Standing::admitted:
      return !is_late || load <= kTuning.shedding_load;
    case Standing::roaming:
      return load <= (is_late ? kTuning.shedding_load : kTuning.roaming_load);
    case Standing::interrupted:
    case Standing::starting:
      return load <= kTuning.start_load;
    case Standing::refused:
      return load <= kTuning.retry_load;
  }
  return false;
}

}  // namespace ridgecast::cell
