#pragma once

#include "record_options.hpp"

namespace ridgecast::cli {

/// Measures `feed`, which the expiry or revocation of its key has ended, and signs its length.
/// Returns false if too few poles answer; the feed then keeps the upper bound from its schedule.
bool publish_measured_end(RecordSession& session, const Stream& feed);

}  // namespace ridgecast::cli
