#include <fmt/format.h>

#include "forwarder/flow_table.hpp"
namespace ridgecast {
void FlowTable::trace(int node, int face) {
  const ChannelState& c = get_channel_();
  std::string s = fmt::format(
      "T n{} f{} t{:.1f} busy {:.2f} pause {:.2f} uni[{:.0f}us svc {:.0f}us a{:.0f} t{:.0f} "
      "o{:.0f}] bc[svc {:.0f}us a{:.0f} o{:.0f}] chg {:.2f} nchg {:.2f} price {:.1f} np {:.1f} V "
      "{:.0f} ts {:.2f}:",
      node, face, (double)(environment_.read_wall_clock().count() % 1000), c.busy_ratio,
      c.pause_ratio, c.unicast.frame_seconds * 1e6, c.unicast.service_seconds * 1e6,
      c.unicast.allocated_rate, c.unicast.transfer_rate, c.unicast.other_rate,
      c.broadcast.service_seconds * 1e6, c.broadcast.allocated_rate, c.broadcast.other_rate,
      allocation_.report.airtime_change, c.neighbor_total.airtime_change, allocation_.report.price,
      c.neighbor_total.price / std::max<size_t>(c.neighbor_count, 1),
      allocation_.report.viewer_count, allocation_.transfer_share);
  for (auto& [k, f] : flows_) {
    auto* st = streams_.find_state(k.stream);
    s += fmt::format(
        " {:02x}{}{}:{}/{}{}({:.0f},{:.0f})", (uint64_t)k.stream & 255, "palb"[(int)k.kind],
        k.receiver ? std::to_string(k.receiver - 1) : "", f.get_grant().ceiling,
        st ? st->get_ceiling(environment_.now()) : 4,
        f.get_grant().is_broadcast && st ? fmt::format("B{:.2f}", st->get_redundancy()) : "",
        f.get_bids()[0], f.get_bids()[1]);
  }
  fmt::print(stderr, "{}\n", s);
  if (face == 0 && environment_.read_wall_clock().count() % 10 == 0) {
    std::string t;
    for (auto& [k, v] : environment_.counters.get_values()) t += fmt::format(" {}={}", k, v);
    fmt::print(stderr, "C n{} t{}{}\n", node, environment_.read_wall_clock().count() % 1000, t);
  }
}
}  // namespace ridgecast
