#include "fleet/order.hpp"

#include "security/signed_data.hpp"

namespace ridgecast::fleet {
namespace {

/// The bits of the optional byte after the trial poles.
constexpr std::uint8_t kMayChangeServicesFlag = 1;
constexpr std::uint8_t kResolvesConflictFlag = 2;
/// Keeps an order smaller than a chunk.
constexpr std::size_t kMaxAncestorCount = 100;

bool has_same_files(ReleaseId left, ReleaseId right) {
  return static_cast<std::uint32_t>(left) == static_cast<std::uint32_t>(right);
}

Release read_release(ByteReader& reader) {
  return {reader.read_integer<std::uint32_t>(), read_file_id(reader), read_file_id(reader)};
}

}  // namespace

FileId compute_file_id(ByteSpan contents) {
  if (contents.empty()) return {};
  return {ByteReader(compute_sha256(contents)).read_integer<std::uint64_t>(),
          static_cast<std::uint32_t>(contents.size())};
}

FileId read_file_id(ByteReader& reader) {
  return {reader.read_integer<std::uint64_t>(), reader.read_integer<std::uint32_t>()};
}

void write_file_id(ByteWriter<>& writer, FileId file) {
  writer.write_integer(file.digest);
  writer.write_integer(file.size);
}

ReleaseId Release::get_id() const {
  return ReleaseId{std::uint64_t{number} << 32 | (package.digest ^ config.digest) >> 32};
}

void Order::activate_newest() {
  trial_poles.clear();
  const Release previous = std::exchange(active, newest);
  if (!ancestry || previous == active) return;
  if (std::exchange(resolves_conflict, false)) {
    ancestry = Ancestry{active.number};
  } else if (previous.number > 0) {
    ancestry->releases.push_back(previous.get_id());
  }
  if (ancestry->releases.size() <= kMaxAncestorCount) return;
  ancestry->first_number = get_release_number(ancestry->releases.front()) + 1;
  ancestry->releases.erase(ancestry->releases.begin());
}

bool Order::can_replace(const Release& release, ReleaseId confirmed) const {
  return !ancestry || confirmed == kInstalledRelease || (resolves_conflict && release == newest) ||
         has_same_files(confirmed, active.get_id()) ||
         has_same_files(confirmed, release.get_id()) ||
         get_release_number(confirmed) < ancestry->first_number ||
         std::ranges::count(ancestry->releases, confirmed) > 0;
}

std::vector<FileId> Order::list_files() const {
  std::vector<FileId> files;
  for (const FileId file : {active.config, active.package, newest.config, newest.package}) {
    if (file.size > 0 && std::ranges::count(files, file) == 0) files.push_back(file);
  }
  return files;
}

ndn::Name make_fleet_name(const Certificate& site, std::string_view keyword) {
  ndn::Name name = site.prefix;
  name.append_text("fleet", ndn::component_type::kKeyword);
  if (!keyword.empty()) name.append_text(keyword, ndn::component_type::kKeyword);
  return name;
}

Buffer sign_order(const Order& order, const Identity& site) {
  Bytes content;
  ByteWriter writer(content);
  for (const Release& release : {order.active, order.newest}) {
    writer.write_integer(release.number);
    write_file_id(writer, release.package);
    write_file_id(writer, release.config);
  }
  writer.write_integer<std::uint16_t>(order.rejoin_timeout.count());
  writer.write_integer<std::uint8_t>(order.trial_poles.size());
  for (const NodeId pole : order.trial_poles) writer.write_integer(pole);
  const std::uint8_t flags = (order.may_change_services ? kMayChangeServicesFlag : 0) |
                             (order.resolves_conflict ? kResolvesConflictFlag : 0);
  const bool has_service_change_field = order.service_change_release > 0 || order.ancestry;
  if (flags != 0 || has_service_change_field) writer.write_integer(flags);
  if (has_service_change_field) writer.write_integer(order.service_change_release);
  if (order.ancestry) {
    writer.write_integer(order.ancestry->first_number);
    writer.write_integer<std::uint8_t>(order.ancestry->releases.size());
    for (const ReleaseId release : order.ancestry->releases) writer.write_integer(release);
  }
  ndn::Name name = make_fleet_name(*site.certificate, kOrderKeyword);
  name.append_number(ndn::component_type::kVersion, order.sequence);
  return sign_data({.name = name, .content = content}, site);
}

Result<Order> verify_order(const Buffer& packet, const Certificate& site) {
  const auto data = ndn::decode_data(packet);
  if (!data || !make_fleet_name(site, kOrderKeyword).is_prefix_of(data->name) ||
      !is_signed_by(*data, site))
    return make_error(ErrorCode::unauthorized, "the fleet order is not signed by this site's key");
  return decode_order(packet);
}

Result<Order> decode_order(const Buffer& packet) {
  const auto data = ndn::decode_data(packet);
  if (!data || data->name.empty())
    return make_error(ErrorCode::invalid_input, "the fleet order is not a Data packet");
  const auto sequence =
      data->name.get_component(data->name.size() - 1).to_number(ndn::component_type::kVersion);
  ByteReader reader(data->content);
  Order order{.sequence = static_cast<std::uint32_t>(sequence.value_or(0)),
              .active = read_release(reader),
              .newest = read_release(reader),
              .rejoin_timeout = std::chrono::seconds(reader.read_integer<std::uint16_t>())};
  order.trial_poles.resize(reader.read_integer<std::uint8_t>());
  for (NodeId& pole : order.trial_poles) pole = reader.read_integer<NodeId>();
  const std::uint8_t flags = reader.has_more() ? reader.read_integer<std::uint8_t>() : 0;
  order.may_change_services = (flags & kMayChangeServicesFlag) != 0;
  order.resolves_conflict = (flags & kResolvesConflictFlag) != 0;
  if (reader.has_more()) order.service_change_release = reader.read_integer<std::uint32_t>();
  if (reader.has_more()) {
    order.ancestry = Ancestry{reader.read_integer<std::uint32_t>()};
    order.ancestry->releases.resize(reader.read_integer<std::uint8_t>());
    for (ReleaseId& release : order.ancestry->releases) release = reader.read_integer<ReleaseId>();
  }
  const auto is_too_large = [](FileId file) { return file.size > kMaxFileSize; };
  if (!reader.is_valid() || order.sequence == 0 || order.sequence != sequence ||
      std::ranges::any_of(order.list_files(), is_too_large))
    return make_error(ErrorCode::invalid_input, "the fleet order is malformed");
  return order;
}

ndn::Name make_chunk_name(ndn::Name fleet_prefix, FileId file, std::size_t chunk) {
  fleet_prefix.append_number(ndn::component_type::kGeneric, file.digest)
      .append_number(ndn::component_type::kSegment, chunk);
  return fleet_prefix;
}

bool is_signed_chunk(const Buffer& packet, FileId file, std::size_t chunk,
                     const Certificate& site) {
  const auto data = ndn::decode_data(packet);
  return data && chunk < file.get_chunk_count() &&
         data->name == make_chunk_name(make_fleet_name(site), file, chunk) &&
         data->content.size() == std::min(kChunkSize, file.size - chunk * kChunkSize) &&
         is_signed_by(*data, site);
}

std::vector<Buffer> sign_block(ByteSpan contents, FileId file, std::size_t block,
                               const Identity& site) {
  const ndn::Name prefix = make_fleet_name(*site.certificate);
  std::vector<Buffer> packets(file.get_block_chunk_count(block));
  for (std::size_t chunk = block * kChunksPerBlock; Buffer & packet : packets) {
    const ByteSpan rest = contents.subspan(chunk * kChunkSize);
    packet = sign_data({.name = make_chunk_name(prefix, file, chunk++),
                        .content = rest.first(std::min(rest.size(), kChunkSize))},
                       site);
  }
  return packets;
}

}  // namespace ridgecast::fleet
