"""I2 (when the source stops, a UDP input keeps listening).

Trigger: the feed is multicast on an interface that is deleted and created again with the same address, as
`ifdown; ifup` does to a VLAN, bond or tunnel. The sender continues.
Expected: the feed resumes.
Got: it never does until the splitter restarts. The input logs nothing.
Cause: crates/proofcast-node/src/input/udp.rs, bind_socket, joins the group once, and the kernel drops the membership
with the interface. forward_datagrams does not join again after a silence.
CONTROL=1: the interface only goes down and up.
"""

from harness import *

ADD_INTERFACE = "ip link add feed0 type veth peer name feed1; ip address add 192.0.2.1/24 dev feed0; ip link set feed0 up; ip link set feed1 up"


def send_feed(port, source_port):
    global sent_frame_count
    for frame in pace_frames(generate_frames(60)):
        try:
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                sender.bind(("192.0.2.1", source_port))
                sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("192.0.2.1"))
                for datagram in split_bytes(frame):
                    sender.sendto(datagram, ("239.1.1.1", port))
            sent_frame_count += 1
        except OSError:
            pass  # The interface is absent.


enter_network_namespace()
run_shell(ADD_INTERFACE)
sent_frame_count = 0
with Broadcast() as broadcast:
    broadcast.start_splitter(0, f"udp://239.1.1.1:{broadcast.feed_ports[0]}?allow=192.0.2.1&interface=192.0.2.1")
    viewer = Viewer(broadcast).wait_for_join()
    start_thread(send_feed, broadcast.feed_ports[0], allocate_port())
    assert viewer.wait_for_media(), broadcast.read_log()
    run_shell(
        "ip link set feed0 down; sleep 1; ip link set feed0 up"
        if IS_CONTROL
        else f"ip link delete feed0; sleep 1; {ADD_INTERFACE}"
    )
    time.sleep(2)
    sent_frame_count = 0
    has_resumed = viewer.wait_for_media(15)
assert has_resumed or sent_frame_count > 0, "the sender did not resume"
exit_with_figures(has_resumed, f"has_resumed={has_resumed} frames_sent_meanwhile={sent_frame_count}")
