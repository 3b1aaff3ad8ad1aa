#include "daemon/config_file.hpp"

#include <boost/algorithm/hex.hpp>
#include <boost/url/parse.hpp>
#include <charconv>

#include "control/key_files.hpp"
#include "runtime/datagram_socket.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

using std::filesystem::path;

constexpr NumberRange kRateRange{0.1, 1e6};
constexpr std::size_t kMaxFaceCount = 64;

/// Leaves `output` unchanged if `value` is absent.
void read_path(const TomlValue& value, const path& directory, path& output) {
  if (value) output = directory / value.get_string();
}

void read_mode(const TomlValue& value, std::filesystem::perms& output) {
  if (value) output = static_cast<std::filesystem::perms>(value.get_integer({0, 0777}));
}

std::uint64_t get_megabytes(const TomlValue& value, std::uint64_t default_mb, NumberRange range) {
  return (value ? value.get_integer(range) : default_mb) << 20;
}

enum class HostSyntax { numeric, numeric_or_name };

HostPort parse_host_port(const TomlValue& value, HostSyntax syntax = HostSyntax::numeric) {
  const std::string text = value.get_string();
  const std::size_t colon = text.rfind(':');
  HostPort address{text.substr(0, colon)};
  const char* end = text.data() + text.size();
  if (colon == std::string::npos || colon == 0 ||
      std::from_chars(&text[colon + 1], end, address.port) != std::from_chars_result{end, {}}) {
    value.throw_error(fmt::format(R"(must be "HOST:PORT" or "[IPV6]:PORT", not "{}")", text));
  }
  if (address.host.starts_with('[')) address.host = address.host.substr(1, colon - 2);
  boost::system::error_code error;
  boost::asio::ip::make_address(address.host, error);
  if (error && syntax == HostSyntax::numeric) {
    value.throw_error(fmt::format(R"(needs a numeric IP address, not "{}")", address.host));
  }
  return address;
}

Identity load_node_identity(const TomlValue& value, const path& directory,
                            const CertificatePtr& site_certificate) {
  Identity identity = load_identity(directory / value.get_string());
  if (identity.certificate->role == KeyRole::site) {
    value.throw_error("must be a pole's or publisher's key, not the site key");
  }
  if (!TrustStore(site_certificate).add_certificate(identity.certificate->packet)) {
    value.throw_error("was not issued by the key of 'site_certificate'");
  }
  return identity;
}

CertificatePtr load_site_certificate(const TomlValue& value, const path& directory) {
  CertificatePtr certificate = load_certificate(directory / value.get_string());
  if (certificate->role != KeyRole::site) value.throw_error("is not the certificate of a site key");
  return certificate;
}

NodeConfig parse_node(const TomlValue& root, const path& directory) {
  NodeConfig node;
  node.site_certificate = load_site_certificate(root["site_certificate"], directory);
  if (root["key"]) {
    node.identity = load_node_identity(root["key"], directory, node.site_certificate);
    const bool is_pole = node.identity->certificate->role == KeyRole::pole;
    node.role = is_pole ? NodeRole::relay : NodeRole::publisher;
    node.issued_poles = list_issued_poles(
        (directory / root["site_certificate"].get_string()).parent_path(), *node.site_certificate);
  }
  node.cache_bytes =
      get_megabytes(root["cache_mb"], node.role == NodeRole::relay ? 128 : 64, {1, 1e6});
  node.custody_bytes = get_megabytes(root["custody_mb"], node.custody_bytes >> 20, {0, 1e9});
  root["pending_limit"].read_integer(node.pending_limit, {16, 1e6});
  root["sharing_kbps"].read_integer(node.sharing_kbps, {0, 1e7});
  return node;
}

/// A phone's links are access links by default, and all others backbone links.
LinkProperties parse_link_kind(const TomlValue& value, NodeRole role) {
  enum { backbone, access, both };
  const std::size_t default_kind = role == NodeRole::phone ? access : backbone;
  const std::size_t kind = value ? value.get_choice({"backbone", "access", "both"}) : default_kind;
  return {.is_backbone = kind != access, .is_access = kind != backbone};
}

InterfaceConfig parse_interface(const TomlValue& table, const TomlValue& root, NodeRole role) {
  // `neighbor_access_points` is ignored, here and in the root table: poles learn their neighbours.
  table.check_keys({"name", "link", "port", "unicast_mbps", "broadcast_mbps", "aggregation_frames",
                    "neighbor_access_points"});
  InterfaceConfig interface {
    .name = table["name"].get_string(), .properties = parse_link_kind(table["link"], role)
  };
  table["port"].read_integer(interface.port, {1, UINT16_MAX});
  LinkProperties& link = interface.properties;
  link.unicast_mbps = link.is_backbone ? 400 : 150;
  link.broadcast_mbps = 54;
  link.mtu -= kUdpOverhead;
  link.aggregation_frames = link.is_backbone ? 64 : 32;
  root[link.is_backbone ? "backbone_mbps" : "access_mbps"].read_number(link.unicast_mbps,
                                                                       kRateRange);
  root[link.is_backbone ? "backbone_broadcast_mbps" : "access_broadcast_mbps"].read_number(
      link.broadcast_mbps, kRateRange);
  table["unicast_mbps"].read_number(link.unicast_mbps, kRateRange);
  table["broadcast_mbps"].read_number(link.broadcast_mbps, kRateRange);
  table["aggregation_frames"].read_integer(link.aggregation_frames, {1, 256});
  return interface;
}

TunnelConfig parse_tunnel(const TomlValue& table, NodeRole role) {
  table.check_keys({"protocol", "listen", "remote", "mbps", "link", "mtu"});
  TunnelConfig tunnel{
      .protocol = static_cast<TunnelConfig::Protocol>(table["protocol"].get_choice({"udp", "tcp"})),
      .properties = parse_link_kind(table["link"], role)};
  if (table["listen"]) tunnel.listen = parse_host_port(table["listen"]);
  if (tunnel.protocol == TunnelConfig::Protocol::udp) {
    tunnel.remote = parse_host_port(table["remote"]);
  } else {
    table.check_exclusive_keys({"listen", "remote"});
    if (!tunnel.listen)
      tunnel.remote = parse_host_port(table["remote"], HostSyntax::numeric_or_name);
  }
  LinkProperties& link = tunnel.properties;
  link.local_address = kTunnelAddress;
  link.is_point_to_point = true;
  link.unicast_mbps = link.broadcast_mbps = table["mbps"].get_number(kRateRange);
  // A batch takes at most 6 ms, so that a base layer never waits long behind a higher one.
  link.aggregation_frames = static_cast<std::size_t>(std::clamp(link.unicast_mbps / 2, 1.0, 64.0));
  table["mtu"].read_integer(link.mtu, {576, kMaxPacketSize});
  link.mtu -= kUdpOverhead;
  return tunnel;
}

Digest parse_digest(const TomlValue& value) {
  const std::string text = value.get_string();
  Digest digest;
  if (text.size() != 2 * digest.size() ||
      text.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    value.throw_error("must be 64 hexadecimal digits");
  }
  boost::algorithm::unhex(text, digest.begin());
  return digest;
}

std::string parse_origin_url(const TomlValue& value) {
  std::string text = value.get_string();
  const auto url = boost::urls::parse_absolute_uri(text);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host().empty() ||
      url->path() != "/" || url->has_query()) {
    value.throw_error(fmt::format(R"(must be "http://HOST/" or "https://HOST/", not {:?})", text));
  }
  return text;
}

GatewayConfig parse_gateway(const TomlValue& root, const path& directory) {
  const TomlValue table = root["gateway"];
  table.check_keys(
      {"listen", "web_root", "max_connections", "max_connections_per_address", "adaptive_delay"});
  const path program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  GatewayConfig gateway{parse_host_port(table["listen"]),
                        program_directory.parent_path() / "share/ridgecast/web"};
  read_path(table["web_root"], directory, gateway.web_root);
  table["max_connections"].read_integer(gateway.max_connections, {1, 1e5});
  table["max_connections_per_address"].read_integer(gateway.max_connections_per_address, {1, 1e5});
  if (const TomlValue digest = root["operator_token_sha256"]) {
    gateway.operator_token_digest = parse_digest(digest);
  }
  for (const TomlValue& pem_path : root["tls_certificates"].get_elements()) {
    read_path(pem_path, directory, gateway.tls_certificates.emplace_back());
  }
  if (root["player_url"]) gateway.player_url = parse_origin_url(root["player_url"]);
  if (root["wifi_ssid"]) gateway.wifi_ssid = root["wifi_ssid"].get_string();
  if (root["wifi_password"]) gateway.wifi_password = root["wifi_password"].get_string();
  return gateway;
}

void parse_faces(const TomlValue& root, DaemonConfig& config) {
  for (const TomlValue& table : root["interfaces"].get_elements()) {
    config.interfaces.push_back(parse_interface(table, root, config.node.role));
  }
  if (const TomlValue name = root["second_backbone_interface"]) {
    const auto first = std::ranges::find_if(config.interfaces, [](const InterfaceConfig& entry) {
      return entry.properties.is_backbone;
    });
    if (first == config.interfaces.end()) name.throw_error("needs a first backbone interface");
    config.interfaces.push_back({name.get_string(), first->port, first->properties});
  }
  for (const TomlValue& table : root["tunnels"].get_elements()) {
    config.tunnels.push_back(parse_tunnel(table, config.node.role));
  }
  if (config.interfaces.size() + config.tunnels.size() > kMaxFaceCount) {
    root["tunnels"].throw_error(
        fmt::format("and 'interfaces' exceed the limit of {} faces", kMaxFaceCount));
  }
}

DaemonConfig parse_root(const TomlValue& root, const path& directory) {
  root.check_keys({"site_certificate",
                   "key",
                   "data_directory",
                   "cache_mb",
                   "custody_mb",
                   "pending_limit",
                   "sharing_kbps",
                   "control_socket",
                   "control_socket_mode",
                   "ndn_socket",
                   "ndn_socket_mode",
                   "battery_path",
                   "position",
                   "operator_token_sha256",
                   "tls_certificates",
                   "player_url",
                   "wifi_ssid",
                   "wifi_password",
                   "access_broadcast_mbps",
                   "backbone_broadcast_mbps",
                   "second_backbone_interface",
                   "backbone_mbps",
                   "access_mbps",
                   "neighbor_access_points",
                   "interfaces",
                   "tunnels",
                   "gateway"});
  DaemonConfig config{.node = parse_node(root, directory)};
  config.data_directory = directory / root["data_directory"].get_string();
  read_path(root["control_socket"], directory, config.control_socket);
  read_mode(root["control_socket_mode"], config.control_socket_mode);
  read_path(root["ndn_socket"], directory, config.ndn_socket);
  read_mode(root["ndn_socket_mode"], config.ndn_socket_mode);
  read_path(root["battery_path"], directory, config.battery_path);
  if (root["position"]) {
    const auto [x, y] = root["position"].get_pair({-1e8, 1e8});
    config.node.position = {x, y};
  }
  parse_faces(root, config);
  if (const TomlValue gateway = root["gateway"]) {
    config.gateway = parse_gateway(root, directory);
    gateway["adaptive_delay"].read_boolean(config.node.has_adaptive_delay);
  }
  return config;
}

}  // namespace

LauncherConfig load_launcher_config(const std::filesystem::path& path) {
  const toml::table table = load_toml_file(path);
  const TomlValue root(table);
  const std::filesystem::path directory = absolute(path).parent_path();
  try {
    return {directory / root["data_directory"].get_string(),
            load_site_certificate(root["site_certificate"], directory)};
  } catch (const Failure&) {
    parse_root(root, directory);  // It names a misspelt key, with its line.
    throw;
  }
}

DaemonConfig load_config(const std::filesystem::path& path) {
  return load_config(path, absolute(path).parent_path());
}

DaemonConfig load_config(const std::filesystem::path& path,
                         const std::filesystem::path& directory) {
  return parse_root(TomlValue(load_config_table(path)), directory);
}

bool lacks_later_wifi_keys(const toml::table& config) {
  // Each version that has these keys writes the first one with every Wi-Fi plan.
  return config.contains("backbone_mbps") && !config.contains(kLaterWifiKeys[0]);
}

toml::table load_config_table(const std::filesystem::path& path) {
  toml::table table = load_toml_file(path);
  const std::filesystem::path later_path = path.parent_path() / kLaterWifiKeysFile;
  if (!lacks_later_wifi_keys(table) || !exists(later_path)) return table;
  for (auto&& [key, value] : load_toml_file(later_path)) table.insert(key, std::move(value));
  return table;
}

DaemonConfig parse_config(const TomlValue& root, const std::filesystem::path& directory) {
  return parse_root(root, directory);
}

}  // namespace ridgecast
