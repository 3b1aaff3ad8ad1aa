#pragma once

#include <array>
#include <optional>

#include "link/access_category.hpp"

namespace ridgecast::cell {

/// Parts of ResponseQueue's window, by AccessCategory.
using WindowShares = std::array<double, kAccessCategoryCount>;

/// Divides the window between the radio's queues. A queue waits while its first phone is in a fade,
/// and the others then use the channel. `provision` makes the background queue as strong as the
/// video queue, but ETSI's rules and earlier releases' settings leave it the weakest. So its window
/// follows what it delivers. See journal/access-edca.md.
class QueueWindows {
 public:
  /// Counts bytes that were acknowledged while the window was full.
  void record_delivery(AccessCategory category, std::size_t byte_count);
  /// Returns the category whose own window is emptiest, given the `shares` of the responses in
  /// flight, or nothing if all are filled to `max_share`.
  std::optional<AccessCategory> choose_category(const WindowShares& shares, double max_share,
                                                bool is_channel_shared) const;

 private:
  WindowShares get_windows(bool is_channel_shared) const;

  /// The background queue's part of the bytes that it and the video queue have lately delivered.
  double background_share_ = 0.3;
};

}  // namespace ridgecast::cell
