#!/bin/sh
# Usage: wifi.sh run_backbone INTERFACE | prepare_access | run_access
# The ridgecast-*.service units call this at each start.
# shellcheck disable=SC2154 # load_settings assigns the setting_* variables.
set -eu

exit_with_error() {
  echo "wifi.sh: $1" >&2
  exit 1
}

# read_settings INTERFACE sets `settings` to its lines of radio.conf, as assignments. ridgecastd
# writes the file of a fleet release, so only lines that are inert in a shell and in hostapd.conf pass.
read_settings() {
  path=/var/lib/ridgecast/radio.conf
  [ -f $path ] || path=/etc/ridgecast/radio.conf
  settings=
  while IFS='=' read -r key value || [ -n "$key" ]; do
    case $key in *[!a-z0-9_]*) continue ;; esac
    case $value in *[!-0-9a-f/,]*) continue ;; esac
    case $key in "$1"_*) settings="$settings setting_${key#*_}=$value" ;; esac
  done <$path
}

# Succeeds while ridgecastd has the radios off. Its file holds the uptime at which they come back.
is_asleep() {
  read -r wake_seconds 2>/dev/null </run/ridgecast/radios-off || return 1
  read -r uptime_seconds _ </proc/uptime
  [ "$wake_seconds" -gt "${uptime_seconds%.*}" ] 2>/dev/null
}

# wait_until_awake INTERFACE. The kernel powers a radio down once none of its interfaces is up.
wait_until_awake() {
  : >/run/ridgecast-radio-switch
  is_asleep || return 0
  for name in "$1-monitor" "$1"; do
    [ ! -e "/sys/class/net/$name" ] || ip link set "$name" down
  done
  echo "$1 is off for the night's turn"
  while is_asleep; do sleep 2; done
}

# load_settings INTERFACE also ends this process when the settings change or a sleep begins. systemd
# restarts it.
load_settings() {
  wait_until_awake "$1"
  read_settings "$1"
  [ -n "$settings" ] || exit_with_error "$path has no settings for $1"
  eval "$settings"
  (
    loaded_settings=$settings
    while [ "$settings" = "$loaded_settings" ] && ! is_asleep; do
      sleep 2
      read_settings "$1" || true
    done
    is_asleep || echo "restarting $1, whose settings have changed"
    kill $$
  ) &
}

# find_radio NAME sets `radio` from the name of a radio or of its default interface.
find_radio() {
  radio=$1
  [ ! -e "/sys/class/net/$1/phy80211" ] || read -r radio <"/sys/class/net/$1/phy80211/name"
  [ -e "/sys/class/ieee80211/$radio" ] ||
    exit_with_error "there is no radio or Wi-Fi interface $1; 'iw dev' lists them"
  iw reg set @country@
}

# check_radio TYPE fails unless `radio` can run an interface of TYPE on the planned channel.
check_radio() {
  radio_info=$(iw phy "$radio" info)
  band_number=2 band_ghz=5 hardware_mode=a
  [ "${setting_channel%/*}" -ge 36 ] || band_number=1 band_ghz=2.4 hardware_mode=g
  band_info=$(echo "$radio_info" | sed -n "/^\sBand $band_number:/,/Frequencies:/p")
  width=${setting_channel#*/}
  echo "$radio_info" | grep -qx "\s*\* $1" ||
    exit_with_error "radio $radio has no '$1' mode; docs/hardware.md lists chips that work"
  [ -n "$band_info" ] ||
    exit_with_error "radio $radio has no $band_ghz GHz band, which channel $setting_channel requires"
  [ "$setting_radar_check_minutes" = 0 ] ||
    echo "$radio_info" | grep -q "radar detect widths:.* $width MHz" ||
    exit_with_error "radio $radio cannot detect radar, which channel $setting_channel requires in \
@country@; use another driver, or provision with --exclude-channels"
  last_number=$((${setting_channel%/*} + width / 5 - 4))
  echo "$radio_info" | grep -q "MHz \[$last_number\]" ||
    exit_with_error "radio $radio lacks channel $last_number, which channel $setting_channel \
requires; provision with --crowd and --exclude-channels $last_number"
}

# create_interface NAME TYPE RTS_THRESHOLD_BYTES
create_interface() {
  [ -e "/sys/class/net/$1" ] || iw phy "$radio" interface add "$1" type "$2"
  # The daemon derives a neighbour's MAC address from its link-local address.
  ip link set "$1" addrgenmode eui64
  # RTS/CTS protects data frames from hidden terminals.
  iw phy "$radio" set rts "$3"
}

run_backbone() {
  load_settings "$1"
  if [ "$1" = mesh0 ]; then
    find_radio '@backbone_radio@'
    mesh_id=@mesh_id@
  else
    find_radio '@second_backbone_radio@'
    mesh_id=@mesh_id@-2
  fi
  check_radio 'mesh point'
  # The old interface may still signal a channel switch, which prevents peering.
  for name in "$1-monitor" "$1"; do
    [ ! -e "/sys/class/net/$name" ] || iw dev "$name" del
  done
  # The radio.conf of an earlier release has no RTS threshold.
  create_interface "$1" mp "${setting_rts_threshold:-500}"
  ip link set "$1" up
  # ridgecastd overhears its neighbours' unicasts there. The interface follows the mesh's channel.
  { iw phy "$radio" interface add "$1-monitor" type monitor flags none &&
    ip link set "$1-monitor" up; } ||
    echo "radio $radio has no monitor interface beside $1, so this pole overhears nothing"
  exec ridgecast-pole run-mesh "$1" --mesh-id "$mesh_id" --channel "$setting_channel" \
    --power "$setting_power_dbm" --threshold "$setting_threshold_dbm" \
    --search-channels "$setting_search_channels" --min-routes "$setting_min_route_count" \
    --search-power "$setting_search_power_dbm" --search-threshold "$setting_search_threshold_dbm"
}

prepare_access() {
  find_radio '@access_radio@'
  # RTS/CTS at the basic rate costs more airtime than a collision of a shorter transmission does.
  create_interface ap0 __ap 9000
  # Each pole needs its own BSSID, but all have the same gateway, so ARP entries survive a roam.
  [ -e /sys/class/net/gateway0 ] ||
    ip link add gateway0 link ap0 address @gateway_mac_address@ type macvlan
  # In a container, the limits of the neighbour tables do not exist.
  sysctl --ignore -q -p /etc/ridgecast/sysctl.conf
  ip address replace @gateway_address@/8 dev gateway0
  ip address replace @service_address@/32 dev gateway0
  ip link set gateway0 up
  # A phone's first segment at this pole leaves in full aggregates.
  ip route replace @subnet_address@/8 dev gateway0 src @gateway_address@ initcwnd @initial_window@
}

# format_capabilities PATTERN MASK:NAME... prints [NAME] for each MASK that has a bit in the field
# of `band_info` that follows PATTERN. hostapd refuses a capability that the radio lacks.
format_capabilities() {
  field=$(echo "$band_info" | sed -nE "s/^\s*$1(0x[0-9a-f]+).*/\1/p")
  shift
  for entry; do
    [ $((${field:-0} & ${entry%:*})) = 0 ] || printf '[%s]' "${entry#*:}"
  done
}

format_hostapd_settings() {
  number=${setting_channel%/*}
  echo "ssid2=$setting_ssid_hex"
  [ -z "$setting_key_hex" ] || printf 'wpa=2\nrsn_pairwise=CCMP\nwpa_psk=%s\n' "$setting_key_hex"
  echo "hw_mode=$hardware_mode"
  echo "channel=$number"
  # The channels to which hostapd may move after it detects radar.
  echo "chanlist=${setting_fallback_channels:-$number}" | tr , ' '
  printf 'ht_capab='
  [ "$width" = 20 ] || printf '[HT40+]'
  format_capabilities 'Capabilities: ' 0x1:LDPC 0x20:SHORT-GI-20 0x40:SHORT-GI-40 0x80:TX-STBC \
    0x300:RX-STBC1
  printf '\nvht_capab='
  format_capabilities 'VHT Capabilities \(' 0x10:RXLDPC 0x20:SHORT-GI-80 0x80:TX-STBC-2BY1 \
    0x700:RX-STBC-1 0x3000000:MAX-A-MPDU-LEN-EXP2
  echo
  for standard in 'VHT Capabilities:ac:vht' 'HE Iftypes.* AP\b:ax:he'; do
    echo "$band_info" | grep -q "${standard%%:*}" || continue
    standard=${standard#*:}
    echo "ieee80211${standard%:*}=1"
    echo "${standard#*:}_oper_chwidth=$((width / 80))"
    echo "${standard#*:}_oper_centr_freq_seg0_idx=$((number + (width - 20) / 10))"
  done
}

# has_channel_state STATE succeeds if a part of the planned channel has that radar state.
has_channel_state() {
  numbers=$(seq -s '|' "${setting_channel%/*}" 4 $((${setting_channel%/*} + width / 5 - 4)))
  iw phy "$radio" channels | grep -qzE "\[($numbers)\][^*]*DFS state: $1"
}

# Linux ends every radar check after 60 s. So all but the last minute of a longer one, which is
# hostapd's, consists of checks that are aborted after 55 s.
extend_radar_check() {
  mode=$(echo "$width" | sed 's/20/HT20/; s/40/HT40+/; s/80/80MHz/')
  for _ in $(seq $((((setting_radar_check_minutes - 1) * 60 + 54) / 55))); do
    ip link set ap0 down
    if has_channel_state unavailable || ! has_channel_state usable; then break; fi
    ip link set ap0 up
    iw dev ap0 cac trigger channel "${setting_channel%/*}" "$mode"
    sleep 55
  done
  ip link set ap0 down
}

# Returns once ap0 has had no channel for 2 minutes: hostapd does not exit when its radio stops.
monitor_access() {
  idle_seconds=0
  while [ "$idle_seconds" -lt 120 ]; do
    sleep 10
    idle_seconds=$((idle_seconds + 10))
    ! iw dev ap0 info | grep -q '^\schannel' || idle_seconds=0
  done
  echo "restarting ap0, which has no channel"
}

run_access() {
  load_settings ap0
  find_radio '@access_radio@'
  check_radio AP
  iw phy "$radio" set txpower limit "${setting_power_dbm}00"
  (umask 077 && format_hostapd_settings | cat /etc/ridgecast/hostapd.conf - >/run/hostapd-ap0.conf)
  extend_radar_check
  (monitor_access && kill $$) &
  exec hostapd /run/hostapd-ap0.conf
}

"$@"
