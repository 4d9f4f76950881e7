// All that Keel asks of DPDK. Its burst calls are inline functions and its structures change between releases, so none
// of those crosses into Rust. keel-dpdk/src/shim.rs mirrors the structures here, and says what each call is for.
//
// A call that can fail returns what went wrong, or NULL.
#define _GNU_SOURCE
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>

#include <rte_eal.h>
#include <rte_eth_bond.h>
#include <rte_ethdev.h>
#include <rte_flow.h>
#include <rte_mbuf.h>
#include <rte_mbuf_dyn.h>
#include <rte_memzone.h>
#include <rte_version.h>

#if RTE_VERSION < RTE_VERSION_NUM(23, 11, 0, 0)
#define rte_eth_bond_member_add rte_eth_bond_slave_add
#define rte_eth_bond_members_get rte_eth_bond_slaves_get
#define rte_eth_bond_active_members_get rte_eth_bond_active_slaves_get
#endif

#define BURST 128
// Intel's drivers give the card only so many new buffers in one call. To read more at a time would empty its ring.
#define REFILL 32
// The longest RSS key of any driver's.
#define KEY_BYTES 52
#define HASHED (RTE_ETH_RSS_IP | RTE_ETH_RSS_TCP | RTE_ETH_RSS_UDP)
// How often a bond asks its members for their links. BFD must not notice first, and some cards ask their firmware.
#define LINK_POLL_MS 5
// The polls run on a thread of DPDK's, and a driver may fail if one comes while its card is still being set up.
#define FIRST_LINK_POLL_MS 1000

struct hooks {
    void (*log)(bool is_fault, const char *text, size_t len);
    void (*give)(const void *owner, void *const *mbufs, unsigned count);
    bool (*take)(const void *owner, void **mbufs, unsigned count);
};

struct memory {
    struct rte_mempool *mempool;
    char *first_mbuf;
    uint32_t buffers, stride, mbuf_to_frame, frame_bytes;
};

struct abilities {
    const char *driver;
    int32_t numa_node;
    uint16_t port, queues, most_slots, largest_mtu;
    bool hashes, hashes_one_address, verifies_checksums;
};

enum fields { ALL_FIELDS, SOURCE_ADDRESS, DESTINATION_ADDRESS };

struct setup {
    struct rte_mempool *mempool;
    uint16_t queues, table_entries, slots, mtu;
    bool hashes, verifies_checksums;
};

// Fields that are zero match anything.
struct rule {
    uint32_t destination;
    uint8_t ipv6_destination[16];
    uint16_t vlan, ether_type, udp_port, queue;
    uint8_t protocol;
};

struct frame {
    struct rte_mbuf *mbuf;
    int16_t shift;
    uint16_t len;
    bool is_verified;
};

static struct hooks hooks;
static int ticket_offset;

// Names the send that an mbuf waits for. It is zero once the driver has let go of the mbuf.
static uint64_t *ticket(struct rte_mbuf *mbuf) {
    return RTE_MBUF_DYNFIELD(mbuf, ticket_offset, uint64_t *);
}

static void set_ticket(struct rte_mbuf *mbuf, uint64_t value) {
    __atomic_store_n(ticket(mbuf), value, __ATOMIC_RELAXED);
}

static const char *failure(const char *step, const char *reason) {
    static __thread char text[256];
    snprintf(text, sizeof text, "%s: %s", step, reason);
    return text;
}

// For calls that return a negative errno.
#define TRY(step, call)                                                 \
    do {                                                                \
        int outcome = (call);                                           \
        if (outcome < 0) return failure(step, rte_strerror(-outcome));  \
    } while (0)

static int if_supported(int outcome) {
    return outcome == -ENOTSUP ? 0 : outcome;
}

static ssize_t write_log(__rte_unused void *cookie, const char *text, size_t len) {
    hooks.log(rte_log_cur_msg_loglevel() <= (int)RTE_LOG_WARNING, text, len);
    return len;
}

static const char *start(int argc, char **argv, const struct hooks *given) {
    static const struct rte_mbuf_dynfield field = {"keel_ticket", sizeof(uint64_t), __alignof__(uint64_t), 0};
    hooks = *given;
    rte_openlog_stream(fopencookie(NULL, "w", (cookie_io_functions_t){.write = write_log}));
    if (rte_eal_init(argc, argv) < 0) return failure("starting its EAL", rte_strerror(rte_errno));
    ticket_offset = rte_mbuf_dynfield_register(&field);
    return ticket_offset < 0 ? failure("adding a field to mbufs", rte_strerror(rte_errno)) : NULL;
}

// The mempool has no store of its own: drivers allocate from Keel's pool, and free to it.

static int allocate_nothing(__rte_unused struct rte_mempool *mempool) {
    return 0;
}

static int enqueue(struct rte_mempool *mempool, void *const *mbufs, unsigned count) {
    for (unsigned at = 0; at < count; at++) set_ticket(mbufs[at], 0);
    hooks.give(mempool->pool_data, mbufs, count);
    return 0;
}

static int dequeue(struct rte_mempool *mempool, void **mbufs, unsigned count) {
    return hooks.take(mempool->pool_data, mbufs, count) ? 0 : -ENOBUFS;
}

static unsigned count_all(const struct rte_mempool *mempool) {
    return mempool->size;
}

// Keel finds a buffer by arithmetic, so all lie on one grid. One that would straddle a gap in the card's addresses is left out.
static int populate(struct rte_mempool *mempool, unsigned most, void *chunk, rte_iova_t iova, size_t len,
                    rte_mempool_populate_obj_cb_t *add, void *argument) {
    const struct rte_memzone *zone = mempool->pool_config;
    size_t stride = mempool->header_size + mempool->elt_size + mempool->trailer_size;
    size_t at = (stride - RTE_PTR_DIFF(chunk, zone->addr) % stride) % stride;
    unsigned count = 0;
    for (; count < most && at + stride <= len; count++, at += stride) {
        void *mbuf = RTE_PTR_ADD(chunk, at + mempool->header_size);
        add(mempool, argument, mbuf, iova == RTE_BAD_IOVA ? iova : iova + at + mempool->header_size);
        rte_pktmbuf_init(mempool, NULL, mbuf, 0);
        enqueue(mempool, &mbuf, 1);
    }
    return count;
}

static const struct rte_mempool_ops keel_ops = {
    .name = "keel",
    .alloc = allocate_nothing,
    .enqueue = enqueue,
    .dequeue = dequeue,
    .get_count = count_all,
    .populate = populate,
};
RTE_MEMPOOL_REGISTER_OPS(keel_ops)

static const char *reserve(const char *name, uint32_t buffers, uint16_t frame_bytes, int32_t numa_node,
                           struct memory *memory) {
    unsigned mbuf_to_frame = sizeof(struct rte_mbuf) + RTE_PKTMBUF_HEADROOM;
    struct rte_mempool *mempool =
        rte_mempool_create_empty(name, buffers, mbuf_to_frame + frame_bytes, 0, sizeof(struct rte_pktmbuf_pool_private),
                                 numa_node, RTE_MEMPOOL_F_NO_SPREAD);
    if (!mempool) return failure("making a mempool", rte_strerror(rte_errno));
    uint32_t stride = mempool->header_size + mempool->elt_size + mempool->trailer_size;
    // With one more for each huge page, whose end may be such a gap.
    uint32_t places = buffers + buffers / (RTE_PGSIZE_2M / stride - 1) + 2;
    const struct rte_memzone *zone = rte_memzone_reserve(name, (size_t)places * stride, numa_node, 0);
    if (!zone) return failure("reserving memory", rte_strerror(rte_errno));
    TRY("choosing a mempool's driver", rte_mempool_set_ops_byname(mempool, keel_ops.name, (void *)zone));
    rte_pktmbuf_pool_init(mempool, NULL);
    char *first_mbuf = RTE_PTR_ADD(zone->addr, mempool->header_size);
    *memory = (struct memory){mempool, first_mbuf, places, stride, mbuf_to_frame, frame_bytes};
    return NULL;
}

static const char *fill(struct rte_mempool *mempool, void *owner) {
    const struct rte_memzone *zone = mempool->pool_config;
    mempool->pool_data = owner;
    TRY("filling a mempool", rte_mempool_populate_virt(mempool, zone->addr, zone->len, zone->hugepage_sz, NULL, NULL));
    return NULL;
}

static const char *describe(const char *name, struct abilities *abilities) {
    uint16_t port;
    struct rte_eth_dev_info info;
    TRY("finding it", rte_eth_dev_get_port_by_name(name, &port));
    TRY("asking its driver", rte_eth_dev_info_get(port, &info));
    uint64_t checksums = RTE_ETH_RX_OFFLOAD_UDP_CKSUM | RTE_ETH_RX_OFFLOAD_TCP_CKSUM;
    uint64_t one_address = RTE_ETH_RSS_L3_SRC_ONLY | RTE_ETH_RSS_L3_DST_ONLY;
    *abilities = (struct abilities){
        .driver = info.driver_name,
        .numa_node = rte_eth_dev_socket_id(port),
        .port = port,
        .queues = RTE_MIN(info.max_rx_queues, info.max_tx_queues),
        .most_slots = info.rx_desc_lim.nb_max,
        .largest_mtu = RTE_MIN((uint32_t)info.max_mtu, info.max_rx_pktlen - RTE_ETHER_HDR_LEN - RTE_ETHER_CRC_LEN),
        .hashes = info.flow_type_rss_offloads & HASHED,
        .hashes_one_address = (info.flow_type_rss_offloads & one_address) == one_address,
        .verifies_checksums = (info.rx_offload_capa & checksums) == checksums,
    };
    return NULL;
}

static const char *make_bond(const char *name, bool speaks_lacp, const uint16_t *members, size_t count) {
    int mode = speaks_lacp ? BONDING_MODE_8023AD : BONDING_MODE_ACTIVE_BACKUP;
    int bond = rte_eth_bond_create(name, mode, RTE_MAX(rte_eth_dev_socket_id(members[0]), 0));
    if (bond < 0 || rte_eth_bond_xmit_policy_set(bond, BALANCE_XMIT_POLICY_LAYER34) < 0 ||
        rte_eth_bond_link_monitoring_set(bond, FIRST_LINK_POLL_MS) < 0)
        return "its driver has refused";
    for (size_t at = 0; at < count; at++) {
        struct rte_eth_dev_info info;
        TRY("asking a member's driver", rte_eth_dev_info_get(members[at], &info));
        // Some drivers promise an interrupt when their link changes, and raise none. The bond polls a member that made no
        // such promise when it joined, and still heeds its interrupts.
        uint32_t *flags = (uint32_t *)info.dev_flags, promise = *flags & RTE_ETH_DEV_INTR_LSC;
        *flags &= ~promise;
        if (rte_eth_bond_member_add(bond, members[at]) < 0) return "its driver has refused a member";
        *flags |= promise;
    }
    return NULL;
}

static const char *add_rule(uint16_t port, const struct rte_flow_item *pattern, const struct rte_flow_action *actions) {
    struct rte_flow_error error = {0};
    if (rte_flow_create(port, &(struct rte_flow_attr){.ingress = 1}, pattern, actions, &error)) return NULL;
    return error.message ? error.message : rte_strerror(rte_errno);
}

static const char *set_hash(uint16_t port, const uint8_t *key, enum fields fields) {
    struct rte_eth_dev_info info;
    TRY("asking its driver", rte_eth_dev_info_get(port, &info));
    if (info.hash_key_size > KEY_BYTES) return "its key is too long";
    uint8_t copy[KEY_BYTES];
    uint64_t kinds = info.flow_type_rss_offloads & (fields == ALL_FIELDS ? HASHED : RTE_ETH_RSS_IP);
    if (fields != ALL_FIELDS) kinds |= fields == SOURCE_ADDRESS ? RTE_ETH_RSS_L3_SRC_ONLY : RTE_ETH_RSS_L3_DST_ONLY;
    struct rte_eth_rss_conf hash = {.rss_key = memcpy(copy, key, KEY_BYTES), .rss_key_len = info.hash_key_size ?: 40, .rss_hf = kinds};
    TRY("setting its RSS key", rte_eth_dev_rss_hash_update(port, &hash));
    return NULL;
}

static const char *set_table(uint16_t port, const uint16_t *queues, uint16_t entries) {
    struct rte_eth_rss_reta_entry64 table[entries / RTE_ETH_RETA_GROUP_SIZE + 1];
    memset(table, 0, sizeof table);
    for (unsigned entry = 0; entry < entries; entry++) {
        struct rte_eth_rss_reta_entry64 *group = &table[entry / RTE_ETH_RETA_GROUP_SIZE];
        group->mask |= RTE_BIT64(entry % RTE_ETH_RETA_GROUP_SIZE);
        group->reta[entry % RTE_ETH_RETA_GROUP_SIZE] = queues[entry];
    }
    TRY("setting its RSS table", rte_eth_dev_rss_reta_update(port, table, entries));
    return NULL;
}

static const char *hash_like(uint16_t port, const char *frame, const char *mask) {
    struct rte_flow_item_raw sample = {.length = strlen(frame), .pattern = (const uint8_t *)frame};
    struct rte_flow_item_raw hashed = {.length = strlen(mask), .pattern = (const uint8_t *)mask};
    struct rte_flow_item pattern[2] = {{RTE_FLOW_ITEM_TYPE_RAW, &sample, NULL, &hashed}};
    struct rte_flow_action actions[2] = {{RTE_FLOW_ACTION_TYPE_RSS, &(struct rte_flow_action_rss){0}}};
    return add_rule(port, pattern, actions);
}

static const char *open_port(uint16_t port, struct setup *setup) {
    struct rte_eth_dev_info info;
    TRY("asking its driver", rte_eth_dev_info_get(port, &info));
    struct rte_eth_conf conf = {.rxmode.mtu = setup->mtu};
    if (setup->verifies_checksums) conf.rxmode.offloads = info.rx_offload_capa & RTE_ETH_RX_OFFLOAD_CHECKSUM;
    // Some drivers size their RSS table only once they are configured. Without a table, no queue could be left out.
    if (setup->hashes && !info.reta_size) {
        TRY("configuring it", rte_eth_dev_configure(port, setup->queues, setup->queues, &conf));
        TRY("asking its driver", rte_eth_dev_info_get(port, &info));
    }
    setup->table_entries = setup->hashes ? info.reta_size : 0;
    if (setup->table_entries) {
        conf.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
        conf.rx_adv_conf.rss_conf.rss_hf = info.flow_type_rss_offloads & HASHED;
    }
    TRY("configuring it", rte_eth_dev_configure(port, setup->queues, setup->queues, &conf));
    uint16_t send_slots = setup->slots;
    TRY("sizing its rings", rte_eth_dev_adjust_nb_rx_tx_desc(port, &setup->slots, &send_slots));
    // Or a frame that finds its ring full would wait in the card, ahead of every other queue's.
    info.default_rxconf.rx_drop_en = 1;
    int node = rte_eth_dev_socket_id(port);
    for (uint16_t queue = 0; queue < setup->queues; queue++) {
        TRY("making a receiving queue",
            rte_eth_rx_queue_setup(port, queue, setup->slots, node, &info.default_rxconf, setup->mempool));
        TRY("making a sending queue", rte_eth_tx_queue_setup(port, queue, send_slots, node, NULL));
    }
    TRY("starting it", rte_eth_dev_start(port));
    // A bond has now timed its first poll. Any other port refuses this.
    rte_eth_bond_link_monitoring_set(port, LINK_POLL_MS);
    TRY("making it promiscuous", if_supported(rte_eth_promiscuous_enable(port)));
    TRY("letting multicasts in", if_supported(rte_eth_allmulticast_enable(port)));
    return NULL;
}

static const char *stop_pauses(uint16_t port) {
    struct rte_eth_fc_conf pauses;
    if (rte_eth_dev_flow_ctrl_get(port, &pauses) == 0 && pauses.mode != RTE_ETH_FC_NONE) {
        pauses.mode = RTE_ETH_FC_NONE;
        TRY("turning its pause frames off", rte_eth_dev_flow_ctrl_set(port, &pauses));
    }
    return NULL;
}

static const char *steer(uint16_t port, const struct rule *rule) {
    struct rte_flow_item_eth ethernet = {.hdr.ether_type = rte_cpu_to_be_16(rule->ether_type)};
    struct rte_flow_item_eth ethernet_mask = {.hdr.ether_type = UINT16_MAX};
    struct rte_flow_item_ipv4 ip = {.hdr.dst_addr = rte_cpu_to_be_32(rule->destination)};
    struct rte_flow_item_ipv4 ip_mask = {.hdr.dst_addr = UINT32_MAX};
    struct rte_flow_item_ipv6 ipv6 = {0}, ipv6_mask = {0};
    bool is_ipv6 = memcmp(rule->ipv6_destination, &ipv6.hdr.dst_addr, sizeof ipv6.hdr.dst_addr) != 0;
    memcpy(&ipv6.hdr.dst_addr, rule->ipv6_destination, sizeof ipv6.hdr.dst_addr);
    memset(&ipv6_mask.hdr.dst_addr, 0xff, sizeof ipv6_mask.hdr.dst_addr);
    struct rte_flow_item_udp udp = {.hdr.dst_port = rte_cpu_to_be_16(rule->udp_port)};
    struct rte_flow_item_udp udp_mask = {.hdr.dst_port = UINT16_MAX};
    struct rte_flow_item_vlan tag = {.hdr = {rte_cpu_to_be_16(rule->vlan), ethernet.hdr.ether_type}};
    struct rte_flow_item_vlan tag_mask = {.hdr = {RTE_BE16(0xfff), rule->ether_type ? UINT16_MAX : 0}};
    struct rte_flow_item pattern[5] = {{.type = RTE_FLOW_ITEM_TYPE_ETH}}, *last = pattern;
    if (rule->vlan) *++last = (struct rte_flow_item){RTE_FLOW_ITEM_TYPE_VLAN, &tag, NULL, &tag_mask};
    else if (rule->ether_type) *last = (struct rte_flow_item){RTE_FLOW_ITEM_TYPE_ETH, &ethernet, NULL, &ethernet_mask};
    if (rule->destination) *++last = (struct rte_flow_item){RTE_FLOW_ITEM_TYPE_IPV4, &ip, NULL, &ip_mask};
    if (is_ipv6) *++last = (struct rte_flow_item){RTE_FLOW_ITEM_TYPE_IPV6, &ipv6, NULL, &ipv6_mask};
    if (rule->udp_port) *++last = (struct rte_flow_item){RTE_FLOW_ITEM_TYPE_UDP, &udp, NULL, &udp_mask};
    else if (rule->protocol) (++last)->type = rule->protocol == IPPROTO_TCP ? RTE_FLOW_ITEM_TYPE_TCP : RTE_FLOW_ITEM_TYPE_UDP;
    struct rte_flow_action_queue queue = {rule->queue};
    struct rte_flow_action actions[2] = {{RTE_FLOW_ACTION_TYPE_QUEUE, &queue}};
    return add_rule(port, pattern, actions);
}

static bool is_up(uint16_t port) {
    struct rte_eth_link link;
    return rte_eth_link_get_nowait(port, &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
}

// Of a tunnel, some cards judge the packet inside. Others call good whatever they did not look at.
static bool is_verified(const struct rte_mbuf *mbuf) {
    uint32_t kind = mbuf->packet_type & (RTE_PTYPE_L4_MASK | RTE_PTYPE_TUNNEL_MASK | RTE_PTYPE_INNER_L3_MASK);
    return (mbuf->ol_flags & RTE_MBUF_F_RX_L4_CKSUM_MASK) == RTE_MBUF_F_RX_L4_CKSUM_GOOD &&
           (kind == RTE_PTYPE_L4_TCP || kind == RTE_PTYPE_L4_UDP);
}

static void empty_idle_members(uint16_t bond, uint16_t queue, size_t slots) {
    uint16_t members[RTE_MAX_ETHPORTS], read[RTE_MAX_ETHPORTS];
    int count = rte_eth_bond_members_get(bond, members, RTE_DIM(members));
    int read_count = rte_eth_bond_active_members_get(bond, read, RTE_DIM(read));
    if (rte_eth_bond_mode_get(bond) == BONDING_MODE_ACTIVE_BACKUP) {
        read[0] = rte_eth_bond_primary_get(bond);
        read_count = 1;
    }
    for (int member = 0; member < count; member++) {
        bool is_idle = true;
        for (int at = 0; at < read_count; at++) is_idle &= read[at] != members[member];
        struct rte_mbuf *mbufs[REFILL];
        for (size_t taken = 0, more = is_idle; more > 0 && taken < slots; taken += more) {
            more = rte_eth_rx_burst(members[member], queue, mbufs, REFILL);
            rte_pktmbuf_free_bulk(mbufs, more);
        }
    }
}

static size_t receive(uint16_t port, uint16_t queue, const struct rte_mempool *mempool, struct frame *frames, size_t most) {
    struct rte_mbuf *mbufs[BURST];
    size_t count = 0, more, room = RTE_MIN(most, (size_t)BURST);
    do count += more = rte_eth_rx_burst(port, queue, mbufs + count, RTE_MIN(room - count, (size_t)REFILL));
    while (more > 0 && count < room);
    for (size_t at = 0; at < count; at++) {
        struct rte_mbuf *mbuf = mbufs[at];
        if (likely(mbuf->nb_segs == 1 && mbuf->pool == mempool && RTE_MBUF_DIRECT(mbuf) && rte_mbuf_refcnt_read(mbuf) == 1)) {
            // A loopback hands over the very mbuf that was sent, without freeing it.
            set_ticket(mbuf, 0);
            frames[at] = (struct frame){mbuf, mbuf->data_off - RTE_PKTMBUF_HEADROOM, mbuf->data_len, is_verified(mbuf)};
        } else {
            rte_pktmbuf_free(mbuf);
            frames[at] = (struct frame){0};
        }
    }
    return count;
}

// Zeroes the `mbuf` of each frame that found no room. In a bond those need not be the last.
static size_t transmit(uint16_t port, uint16_t queue, uint64_t first_ticket, struct frame *frames, size_t count) {
    struct rte_mbuf *mbufs[BURST];
    count = RTE_MIN(count, (size_t)BURST);
    for (size_t at = 0; at < count; at++) {
        struct rte_mbuf *mbuf = mbufs[at] = frames[at].mbuf;
        mbuf->data_off = RTE_PKTMBUF_HEADROOM + frames[at].shift;
        mbuf->pkt_len = mbuf->data_len = frames[at].len;
        mbuf->ol_flags = 0;
        set_ticket(mbuf, first_ticket + at);
    }
    size_t sent = rte_eth_tx_burst(port, queue, mbufs, count);
    // DPDK's memif driver returns -1 if its server goes in the middle of a burst.
    sent = RTE_MIN(sent, count);
    for (size_t at = sent; at < count; at++) {
        uint64_t place = *ticket(mbufs[at]) - first_ticket;
        if (place < count) frames[place].mbuf = NULL;
    }
    rte_pktmbuf_free_bulk(mbufs + sent, count - sent);
    return sent;
}

static void spoil(struct rte_mbuf *mbuf, uint64_t its_ticket) {
    if (__atomic_load_n(ticket(mbuf), __ATOMIC_RELAXED) == its_ticket)
        memset(rte_pktmbuf_mtod(mbuf, void *), 0, RTE_MIN(mbuf->data_len, RTE_ETHER_HDR_LEN));
}

const struct calls {
    typeof(start) *start;
    typeof(reserve) *reserve;
    typeof(fill) *fill;
    typeof(describe) *describe;
    typeof(make_bond) *make_bond;
    typeof(open_port) *open_port;
    typeof(set_hash) *set_hash;
    typeof(set_table) *set_table;
    typeof(hash_like) *hash_like;
    typeof(stop_pauses) *stop_pauses;
    typeof(steer) *steer;
    typeof(is_up) *is_up;
    typeof(empty_idle_members) *empty_idle_members;
    typeof(receive) *receive;
    typeof(transmit) *transmit;
    typeof(spoil) *spoil;
} keel_calls = {
    start, reserve, fill, describe, make_bond, open_port, set_hash, set_table, hash_like, stop_pauses, steer, is_up,
    empty_idle_members, receive, transmit, spoil,
};
