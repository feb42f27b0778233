# Two verifications per request, also in a burst
