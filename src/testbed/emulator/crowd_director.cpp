#include "testbed/emulator/crowd_director.hpp"

#include "testbed/emulator/access_links.hpp"

namespace ridgecast::testbed {
namespace {

constexpr FaceId kAccessFace = 1;

}  // namespace

CrowdDirector::CrowdDirector(const EmulatorContext& context, const SiteNetwork& network,
                             SiteHosts& hosts)
    : plan_(context.plan), network_(network), hosts_(hosts) {
  const std::vector<ProcessSpec>& processes = context.processes;
  for (ProcessIndex index = 0; index < processes.size(); ++index) {
    for (const NodeIndex phone : processes[index].pages) pages_.push_back({index, {phone}});
  }
  std::ranges::sort(pages_, {}, [](const Page& page) { return page.state.phone; });
  std::map<NodeIndex, double> mbps_by_pole;
  for (NodeIndex pole = 0; pole < plan_.pole_count; ++pole) {
    const std::uint16_t channel = network.get_ports(pole)[kAccessFace]->medium_index;
    mbps_by_pole[pole] = compute_tcp_mbps(plan_.settings.get_radio(channel));
    links_.push_back({.nominal_mbps = mbps_by_pole[pole], .sample = {kAccessFace, channel}});
  }
  hosts_.set_access_rates(mbps_by_pole);
}

NodeIndex CrowdDirector::find_reachable_pole(NodeIndex phone) const {
  const auto& radio = static_cast<const Radio&>(*network_.get_ports(phone).front());
  const NodeIndex pole = radio.device.associated_pole;
  if (!radio.is_active || pole == kNoPole) return kNoPole;
  const auto& pole_radio = static_cast<const Radio&>(*network_.get_ports(pole)[kAccessFace]);
  const bool is_reachable =
      pole_radio.is_active && !is_partitioned(radio, pole_radio) &&
      is_within_range(radio.position, pole_radio.position, plan_.settings.access.range_m);
  return is_reachable ? pole : kNoPole;
}

void CrowdDirector::update_links() {
  std::vector<const Page*> changed_pages;
  for (Page& page : pages_) {
    const NodeIndex pole = find_reachable_pole(page.state.phone);
    if (std::exchange(page.state.pole, pole) != pole || !has_sent_states_)
      changed_pages.push_back(&page);
  }
  has_sent_states_ = true;
  send_states(changed_pages);
}

void CrowdDirector::set_power(NodeIndex node, bool has_power) {
  std::vector<const Page*> changed_pages;
  for (Page& page : pages_) {
    if (page.state.phone != node && page.state.pole != node) continue;
    if (page.state.phone == node) page.state.has_power = has_power;
    page.state.pole = kNoPole;
    changed_pages.push_back(&page);
  }
  send_states(changed_pages);
}

void CrowdDirector::send_states(const std::vector<const Page*>& pages) {
  std::map<ProcessIndex, Bytes> messages;
  for (const Page* page : pages) write_phone_state(page->state, messages[page->process]);
  hosts_.send_bytes({messages.begin(), messages.end()});
}

void CrowdDirector::start_fault(std::size_t fault_id, const PlannedFault& fault) {
  faults_[fault_id] = fault;
  apply_faults();
}

void CrowdDirector::end_fault(std::size_t fault_id) {
  faults_.erase(fault_id);
  apply_faults();
}

void CrowdDirector::apply_faults() {
  const LossSettings& loss = plan_.settings.access.loss;
  const double mean_loss = (loss.min + loss.max) / 2;
  std::map<NodeIndex, double> mbps_by_pole;
  for (NodeIndex pole = 0; pole < links_.size(); ++pole) {
    double free_ratio = 1;
    std::optional<double> loss_rate;
    for (const auto& [fault_id, fault] : faults_) {
      if (!fault.has_target(pole)) continue;
      if (fault.action == FaultAction::jam) free_ratio *= 1 - fault.rate;
      if (fault.action == FaultAction::loss) loss_rate = std::max(loss_rate, {fault.rate});
    }
    const double loss_factor = loss_rate ? (1 - *loss_rate) / (1 - mean_loss) : 1;
    AccessLink& link = links_[pole];
    if (free_ratio == link.free_ratio && loss_factor == link.loss_factor) continue;
    link.free_ratio = free_ratio;
    link.loss_factor = loss_factor;
    mbps_by_pole[pole] = link.nominal_mbps * free_ratio * loss_factor;
  }
  if (!mbps_by_pole.empty()) hosts_.set_access_rates(mbps_by_pole);
}

void CrowdDirector::add_report(const CrowdReport& report) {
  for (const auto& [pole, byte_count] : report.received_bytes) {
    AccessLink& link = links_.at(pole);
    if (link.loss_factor == 0) continue;
    const Duration airtime =
        round_time(compute_serialization_time(byte_count, link.nominal_mbps * link.loss_factor));
    link.busy_time += airtime;
    link.sample.data += airtime;
    link.sample.byte_count += byte_count;
  }
}

LinkStatistics CrowdDirector::get_statistics(const Port& port) const {
  LinkStatistics statistics = port.statistics;
  if (port.device.is_access_point) statistics.busy_time += links_[port.node].busy_time;
  return statistics;
}

void CrowdDirector::add_airtime_samples(Duration time, std::vector<Event>& events) {
  if (time % kAirtimeSamplePeriod != 0s) return;
  std::vector<AirtimeSample> samples;
  samples.reserve(links_.size());
  for (AccessLink& link : links_) {
    link.sample.busy = link.sample.data;
    samples.push_back(std::exchange(link.sample, {kAccessFace, link.sample.channel}));
  }
  for (Event& event : events) {
    auto* sample = std::get_if<AirtimeSample>(&event.data);
    if (sample == nullptr || event.node >= samples.size() || sample->face != kAccessFace) continue;
    const AirtimeSample added = std::exchange(samples[event.node], {});
    sample->data += added.data;
    sample->busy += added.busy;
    sample->byte_count += added.byte_count;
  }
  for (NodeIndex pole = 0; pole < samples.size(); ++pole) {
    if (samples[pole].byte_count > 0) events.push_back({time, pole, samples[pole]});
  }
}

}  // namespace ridgecast::testbed
