"""A server with several network interfaces uses them all."""

from pathlib import Path

from harness import Lab, expect

ROOT = Path(__file__).parents[2]

# In namespaces of its own: three servers with two interfaces each, all on one bridge.
# It prints what each interface sent.
ONE_SUBNET = r"""
set -eu
catena=$1 root=$2 work=/run/work
mount -t tmpfs memory /run
mkdir $work
ip link set lo up
ip link add switch up type bridge
ip address add 10.201.0.1/24 dev switch
"$catena" credentials create $work/credentials >/dev/null
machines=("$root/testing/measure/machines" "$catena" $work/credentials)
"${machines[@]}" $work/control control 10.201.0.1 3 >&2
for server in 1 2 3; do
  ip netns add s$server
  nsenter --net=/run/netns/s$server sysctl -q -p "$root/deploy/one-subnet.conf"
  for nic in 1 2; do
    ip link add port$server$nic up master switch type veth peer name nic$nic netns s$server
    ip -n s$server link set nic$nic up
    ip -n s$server address add 10.201.0.$nic$server/24 dev nic$nic
  done
  nsenter --net=/run/netns/s$server "${machines[@]}" $work/s$server storage 10.201.0.1 10.201.0.1$server 1 \
    --extra-ips 10.201.0.2$server >&2
done
"${machines[@]}" $work/hosts mounts 10.201.0.1 2 >&2
"$catena" bench read --seconds 2 --data 64M $work/hosts/mnt/* >&2
for nic in 1 2; do
  awk "/port.$nic:/ { sent += \$2 } END { printf \"%.0f\n\", sent }" /proc/net/dev
done
"""


def test_two_interfaces_on_one_subnet_both_send(lab: Lab) -> None:
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    done = lab.run(*unshare, "bash", "-c", ONE_SUBNET, "bash", lab.binary, ROOT, seconds=180)
    sent = [int(line) for line in done.stdout.split()]
    expect(min(sent) > sum(sent) / 10, f"the first and the second interfaces sent {sent} bytes")
