#pragma once

#include "gateway/media_files.hpp"
#include "gateway/playout/page_session.hpp"
#include "sharing/phone_copies.hpp"

namespace ridgecast::gateway {

/// Serves /channel: it upgrades `exchange` to a WebSocket that carries one PageSession and the
/// page's copy messages. `phones` is null on a node that takes no uploads. `client` is absent
/// for a page on this host. The other arguments outlive the connection.
void open_page_socket(http::Exchange& exchange, PageService& pages, MediaFiles& media_files,
                      sharing::PhoneCopies* phones, std::optional<cell::Client> client,
                      std::optional<std::size_t> address_hash, bool has_access_radio,
                      const std::string& pole_label);

}  // namespace ridgecast::gateway
