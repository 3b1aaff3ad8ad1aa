#pragma once

#include <algorithm>
#include <bit>

#include "link/access_category.hpp"

/// The EDCA parameters of a pole's access radio and of its phones. `provision` writes them for
/// hostapd, and the radio model uses them (rule 16 of docs/design/radio-model.md).
namespace ridgecast {

/// One queue's parameters. It sends one aggregate for each channel access: its TXOP limit is 0.
struct EdcaParameters {
  /// AIFSN: the queue waits for 16 µs and this many slots of 9 µs.
  std::uint8_t aifs_slot_count = 0;
  /// CWmin and CWmax, in slots. Each is a power of two, less one.
  std::uint16_t min_window = 0;
  std::uint16_t max_window = 0;
};

struct AccessEdca {
  /// By AccessCategory: hostapd's tx_queue_data1_*, tx_queue_data2_* and tx_queue_data3_*.
  std::array<EdcaParameters, kAccessCategoryCount> pole;
  /// Phones send best effort: hostapd's wmm_ac_be_*, which states each window as an exponent.
  EdcaParameters phone;
};

/// Returns true if hostapd accepts `edca`, no queue waits under 25 µs or has a window below 7, and
/// a phone waits at least 34 µs.
constexpr bool is_within_bounds(const AccessEdca& edca) {
  const auto is_valid = [](EdcaParameters queue) {
    return queue.aifs_slot_count >= 1 && queue.aifs_slot_count <= 15 && queue.min_window >= 7 &&
           queue.min_window <= queue.max_window && queue.max_window <= 32767 &&
           std::has_single_bit(queue.min_window + 1U) && std::has_single_bit(queue.max_window + 1U);
  };
  return std::ranges::all_of(edca.pole, is_valid) && is_valid(edca.phone) &&
         edca.phone.aifs_slot_count >= 2;
}

/// With the standard's CWmin of 15, dozens of phones that acknowledge at once collide, and starve
/// the pole's lower queues. Background is a second video queue, for when the first waits for a
/// phone in a fade. Best effort backs off far enough for a channel with a hidden pole. See
/// journal/access-edca.md.
inline constexpr AccessEdca kAccessEdca{.pole = {{{1, 7, 15}, {2, 15, 1023}, {1, 7, 15}}},
                                        .phone = {2, 63, 1023}};
static_assert(is_within_bounds(kAccessEdca));

/// Returns `edca` with each parameter raised to its minimum in ETSI EN 301 893, as the rule
/// `wmmrule ETSI` of wireless-regdb states them.
constexpr AccessEdca apply_etsi_minimums(AccessEdca edca) {
  constexpr AccessEdca kMinimums{.pole = {{{1, 7, 15}, {3, 15, 63}, {7, 15, 1023}}},
                                 .phone = {3, 15, 1023}};
  const auto raise_queue = [](EdcaParameters& queue, EdcaParameters minimum) {
    queue = {std::max(queue.aifs_slot_count, minimum.aifs_slot_count),
             std::max(queue.min_window, minimum.min_window),
             std::max(queue.max_window, minimum.max_window)};
  };
  for (std::size_t index = 0; index < edca.pole.size(); ++index)
    raise_queue(edca.pole[index], kMinimums.pole[index]);
  raise_queue(edca.phone, kMinimums.phone);
  return edca;
}

constexpr AccessEdca get_access_edca(bool has_etsi_minimums) {
  return has_etsi_minimums ? apply_etsi_minimums(kAccessEdca) : kAccessEdca;
}
static_assert(is_within_bounds(get_access_edca(true)));

}  // namespace ridgecast
