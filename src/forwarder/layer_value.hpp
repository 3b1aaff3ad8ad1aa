#pragma once

#include "content/stream.hpp"

// What layers cost and what viewers bid. journal/layer-admission.md has the measurements.

namespace ridgecast {

/// Returns the frames a second of the lowest `layer_count` layers of `stream`.
double compute_frame_rate(const Stream& stream, unsigned layer_count);
/// Returns the frames a second for which the top one of `layer_count` layers pays.
double compute_charged_frame_rate(const Stream& stream, unsigned layer_count);
/// Returns what each of a pole's `viewer_count` viewers of `stream` bids on the backbone, if the
/// pole has `total_viewer_count` viewers in all.
double compute_viewer_bid(const Stream& stream, double viewer_count, double total_viewer_count);

}  // namespace ridgecast
