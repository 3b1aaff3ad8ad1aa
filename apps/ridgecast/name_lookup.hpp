#pragma once

#include "control/client.hpp"

namespace ridgecast::cli {

/// Resolves `name`, whose record may still be on its way: `publish` waits only for three
/// custodians. Fails with not_found only if the poles confirm that the node has every acknowledged
/// record, and with not_ready if they do not.
StreamPtr wait_for_name(control::Client& client, const ndn::Name& name);

}  // namespace ridgecast::cli
