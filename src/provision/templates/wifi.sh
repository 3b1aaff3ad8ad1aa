#!/bin/sh
# Usage: wifi.sh run_backbone | prepare_access | run_access
# The ridgecast-*.service units call this at each start.
set -eu
backbone_channel=@backbone_channel@

# create_interface RADIO NAME TYPE
create_interface() {
  radio=$1
  [ -e "/sys/class/ieee80211/$radio" ] || read -r radio <"/sys/class/net/$1/phy80211/name"
  iw reg set @country@
  [ -e "/sys/class/net/$2" ] || iw phy "$radio" interface add "$2" type "$3"
  # The daemon derives a neighbour's MAC address from its link-local address.
  ip link set "$2" addrgenmode eui64
  # RTS/CTS protects data frames from hidden terminals.
  iw phy "$radio" set rts 500
}

# Prints nothing while the interface is stopped.
get_channel() {
  iw dev "$1" info | sed -n 's/^\schannel \([0-9]*\).*/\1/p'
}

# monitor_interface NAME COMMAND returns once the interface has had no channel for 2 minutes, or
# `COMMAND CHANNEL` fails. Neither hostapd nor wpa_supplicant exits when the kernel stops its radio.
monitor_interface() {
  idle_seconds=0
  while [ "$idle_seconds" -lt 120 ]; do
    sleep 2
    channel=$(get_channel "$1")
    idle_seconds=$((idle_seconds + 2))
    [ -n "$channel" ] || continue
    idle_seconds=0
    "$2" "$channel" || break
  done
  echo "restarting $1, whose channel is ${channel:-absent}"
}

maintain_backbone() {
  # Frames go directly to a peer, with no path discovery. This fails until the mesh has started.
  iw dev mesh0 set mesh_param mesh_ttl=1 mesh_nolearn=1 2>/dev/null || true
  # After radar, wpa_supplicant moves to any channel, even one that is only legal indoors.
  [ "$1" = "$backbone_channel" ]
}

is_backbone_blocked_by_radar() {
  iw phy "$radio" channels | grep -qzE '\[(@backbone_channel_pattern@)\][^*]*unavailable'
}

run_backbone() {
  # The old interface may still signal a channel switch, which prevents peering.
  [ ! -e /sys/class/net/mesh0 ] || iw dev mesh0 del
  create_interface @backbone_radio@ mesh0 mp
  while is_backbone_blocked_by_radar; do sleep 10; done
  (monitor_interface mesh0 maintain_backbone && kill $$) &
  exec wpa_supplicant -i mesh0 -c /etc/ridgecast/mesh.conf
}

prepare_access() {
  create_interface @access_radio@ ap0 __ap
  # Each pole needs its own BSSID, but all have the same gateway, so ARP entries survive a roam.
  [ -e /sys/class/net/gateway0 ] ||
    ip link add gateway0 link ap0 address @gateway_mac_address@ type macvlan
  # In a container, the limits of the neighbour tables do not exist.
  sysctl --ignore -q -p /etc/ridgecast/sysctl.conf
  ip address replace @gateway_address@/8 dev gateway0
  ip address replace @service_address@/32 dev gateway0
  ip link set gateway0 up
}

run_access() {
  (monitor_interface ap0 true && kill $$) &
  exec hostapd /etc/ridgecast/hostapd.conf
}

"$1"
