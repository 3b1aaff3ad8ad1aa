#pragma once

#include "link/capture_filter.hpp"
#include "link/frame.hpp"

/// SO_ATTACH_FILTER on a monitor interface. Like a StationCommand, it travels from a node to its
/// radio as a frame, which is never transmitted.
namespace ridgecast::testbed {

/// `filter` is within its limits. An absent one ends the capture.
Frame encode_capture_command(const std::optional<CaptureFilter>& filter);
bool is_capture_command(const Frame& frame);
/// Requires is_capture_command(`frame`).
std::optional<CaptureFilter> decode_capture_command(const Frame& frame);

}  // namespace ridgecast::testbed
