#pragma once

#include "record_options.hpp"

namespace ridgecast::cli {

/// Measures `feed`, which the expiry or revocation of its key has ended, and signs its length.
/// Returns false if too few poles answer; the feed then keeps the upper bound from its schedule.
bool publish_measured_end(RecordSession& session, const Stream& feed);

/// Calls publish_measured_end() for the playable feeds under `prefix` that an expiry or a
/// revocation has left without a certain length, and that `should_end` selects. Returns those that
/// it ends.
std::vector<ndn::Name> end_interrupted_feeds(
    RecordSession& session, const ndn::Name& prefix,
    const std::function<bool(const VersionHistory&, const Stream&)>& should_end);

}  // namespace ridgecast::cli
