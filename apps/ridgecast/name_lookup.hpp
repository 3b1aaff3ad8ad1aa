#pragma once

#include "control/client.hpp"

namespace ridgecast::cli {

/// Resolves `name`, whose record may still be on its way: `publish` waits only for three
/// custodians. Fails with not_found only if the poles confirm that the node has every acknowledged
/// record, and with not_ready if they do not. See Client::check_directory_coverage() for
/// `spare_pole_count`.
StreamPtr wait_for_name(control::Client& client, const ndn::Name& name,
                        unsigned spare_pole_count = 0);

/// Polls `is_present`, which tests the node's directory for `subject`. Returns false only if the
/// poles confirm that the node has their records, and throws Failure (not_ready) if they do not.
bool wait_for_record(control::Client& client, std::string_view subject,
                     const std::function<bool()>& is_present);

}  // namespace ridgecast::cli
